# L6d: a liar that had been replaced went free

**How it showed.** A node lied among three, and was replaced together with a dead one. The inquiry found the lie, and the ledger refused the evidence.

**Cause.** Evidence was checked against one committee. The accused had signed in the old one, and the fifth witness sat only in the new.

**Fix.** A witness's header may be signed by any operator of its seat whose word the ledger still takes. Those are the operators among whom at most two seats are corrupt, so three of five witnesses are honest, as before. Nobody can stand in for
the accused. The header names each stand-in, and `verify` says so. A session also no longer takes the headers of a seat's two operators for an equivocation, which made it stop judging that seat.

**Tests.** `a_liar_that_has_itself_been_replaced_is_named_too`, which first showed it, and `a_seats_new_operator_bears_witness_while_it_sits_and_nobody_pays_for_what_the_other_signed`.

**Cost.** The format of the bulletin `Accused`. For the first epoch, a stand-in's key rests on the validators' word, and not on the genesis file.
