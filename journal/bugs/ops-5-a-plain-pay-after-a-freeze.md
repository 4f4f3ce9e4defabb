# ops 5: a command that had been frozen said a plain "Pay" after a standby had said to pay

**Found by** outside testing of the operators' tools, at 33911c61.

**How it showed.** `withdraw` sent its payment, and its machine froze. A standby found that payment, put its own in its place, and said to pay after a check with the bank. The first command woke, read the block that had taken its payment, and said "Pay" with no doubt.

**Cause.** It decided on a block of any age.

| option | verdict |
| --- | --- |
| ask the validators once more | the freeze can as well come after their answer, or in the books' last sync |
| give the payment up, and post another | the same, and it never ends on a slow ledger |
| say so if over two seconds lie between the payment and the word | chosen. It is the last thing that the command does before it prints |

**Left.** No fix is possible for a freeze between that look at the clock and a person's reading, or for one that stops both of the machine's clocks until then. So the manual has a failover begin by ending the first folder's commands.

**Cost.** A payment across a stall of over two seconds comes with one more line.

**Test.** `a_command_that_was_frozen_after_it_sent_its_payment_says_so`.

One rerun of its script showed a second fault: a command that was paused for 17 s said that the ledger had stalled. A reader now counts its own waits, and not the time that has passed. That has no test.
