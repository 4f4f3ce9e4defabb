# L9b: two dealers could settle a key that no honest node held

**How it showed.** In a review of [L9](L9-copied-keys.md), on a staged ledger. One dealt a key soundly to the three honest holders, who accepted, and wrongly to the other. That one complained, and so had the next turn. It dealt
the same key with nonsense for the three, and posted their acceptances again. The ledger took them. A node that counts as having accepted does not open its part, so none would have complained, the key would have been settled, and no honest
node could have become ready. The two could do it again in each ceremony, and so stop a rotation or a replacement for good.

**Cause.** An acceptance named the key, and not the dealing. The rule that L9 removed never stood in the way, as it was about other pairs.

**Fix.** It names the hash of the whole dealing.

**Test.** `what_honest_holders_said_of_one_dealing_does_not_settle_another_of_the_same_key`, which failed before.

**Cost.** The notice's meaning. Its length is the same.
