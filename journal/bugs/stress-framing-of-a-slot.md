# A slot's messages now and then took one more TLS record

**Found by** outside testing of the daemons under stress, at f41fdff8.

**How it showed.** In none of 72 idle slots, and at least 4 of 73 busy ones, a slot took 22 more bytes.

**Cause.** A client queued its packet and its position one after the other, and its link's thread could write between them.

**Fix.** A process that does not listen joins each step's frames for a link into one write.

**Test.** `what_a_client_sends_in_one_step_takes_one_tls_record`.

**Cost.** One more copy of what a client sends.
