# L3: work that an old epoch left behind waited for members that were gone

**How it showed.** An operator died and was replaced. Two corrupt nodes had meanwhile left a stock on which no three honest nodes could prove, and every slot was refused as `Backlog` for as long as they liked.
A guarded proof that had just failed (K20), and the search for a liar, waited in the same way.

**Cause.** Only proofs passed to a fuller committee. A join or an inquiry needed five of the old one, which had four honest members left.

**Fix.** One rule, `Safety::working_epoch`, now names the committee for all three. A newcomer works with its seat's old keys. In an inquiry a seat may have two signers, the old operator for the record and
the new one for its own shares, so a session takes either, and a node brings evidence under the committee that it verifies with. An inquiry is no longer closed because its own epoch has under five members, if the latest has five.

**Tests.** `results_of_an_epoch_that_has_lost_an_operator_are_proved_once_five_honest_nodes_are_up`, and those with newcomers in `crates/sim/tests/venue/left_behind.rs`.

**Cost.** The ledger's rules. A commitment's reserve counts a newcomer that may have to join it.

**What was left.** A liar that had itself been replaced went free: see [L6d](L6d-a-replaced-liar.md).
