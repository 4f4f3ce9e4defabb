# Core 5: a node that died before the opening was shown as answering

**Who found it, and how it showed.** Outside testing of the core servers. A minute after the death, `status` had no alarm. The opening took 150 s, and not 30.

**Cause.** Until the first seal there are no receipts, so any notice marked a node as present for good. Its makings filled the window for their whole life of 72 s.

**Fix.** When one member says that it is held up, every live one says whom it waits for. Before the first seal, one that has said nothing eight slots later is taken for dead, and its jobs end. Any notice brings it back, and a node that finds itself taken for dead sends one.
Regular notices would show a death sooner, but old ones could be replayed, and they would be one more mechanism for a minute of a venue's life.

**Wrong guess.** That `status` went by the scheduler. It goes by the receipts that are owed, so the script still failed after the first fix, though the opening went on. It now asks both.

**Test.** `a_node_that_dies_before_the_opening_is_not_waited_for_again_until_it_speaks`.

**Cost.** A change of the ledger's rules.

**Left.** It takes 32 slots. A node that dies while it is in no crew is not noticed until the first seal.
