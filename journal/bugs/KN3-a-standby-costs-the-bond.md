# KN3: a standby node cost an honest operator its whole bond

**How it showed.** By reading, and then on real processes of f41fdff8, each in a network namespace. A node was paused and its link taken down, and a standby started with its key.
Under two seconds after the first came back, the seat was ejected for equivocation (one run).

**Cause.** A running node took a later life's away mark as its own, so both signed for the same slots. It also signed late receipts on certificates alone, ahead of the block with the other's notice.

**Fix.** No rule of the ledger has changed.
- After each block a node compares its bond's notices with those before. It holds the seat only while the last block with a claim has its nonce and no other. Else it stops signing, and fails `/health`.
- It claims the seat again once that is unheard for three slots. So neither a dead standby nor an old notice that lands late keeps it out.
- A jump over any notice gives the seat up, as a checkpoint does not show their order.
- It signs no receipt ahead of the blocks. If those are half a tolerance behind a certificate, it signs an excuse: an away notice whose nonce fits 64 bits, which claims no seat. A node's notices during its self-test were of that kind already.

**Not chosen.** The nonce in `AwayMark`, and a late receipt with no root. Both change the rules. The notices that the bond keeps give the first, and an excuse does for the second.

**Tests.** `a_standby_for_a_machine_that_was_only_paused_costs_no_bond` and `a_standby_for_a_machine_that_was_only_cut_off_costs_no_bond` in the simulator.
`a_node_signs_nothing_of_a_later_lifes_and_takes_the_seat_back_when_that_is_silent` and `nor_if_certificates_overtake_the_block_with_its_notice` on one node.
On real processes the bond was whole after both had run for 40 s (one run).

**Cost.** An earlier life's notice that lands late keeps a node out for three more slots. A node whose blocks are half a tolerance late now has absences, which cost nothing.
Two processes take each other's links: in the real run the standby, which nobody could call, had joined under half of the stock after those 40 s.

**What is left.** Both processes must have this fix. Two validators still count as a corrupt one. An overlap during a key ceremony was not tried.
