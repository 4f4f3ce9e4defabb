# Compulsory audits, and who keeps the states

**The problem.** Format 3 kept states only from the first word of the custodian's auditor, and only on the nodes that had made them ([KN4](bugs/KN4-a-false-proof-found-late.md)). A test that was expected to fail showed the first. The second followed from the ledger, which had no hash to fetch them by. And an auditor that was away for over `keep_minutes` never caught up unless a person gave it `--archive`.

## Naming the auditors
| option | |
| --- | --- |
| start the rule at slot 0 for every venue | tried before. With no auditor no key is erased, and trading stops for good |
| a count in the terms, with keys that the custodian certifies | needs no upgrade step, but nobody knows the keys until each auditor has spoken, and whoever pays a voucher must know them |
| a separate party that every description must name | breaks every description that follows the manual |
| the custodian's card names its own auditor, the genesis file lists it, and a second is optional | built |

The cost is one step in an upgrade, as an old card lacks the key. The first auditor's key is still derived from the custodian's, since both files lie in one folder. So only a second auditor protects against a thief of that folder.

`Genesis::audits` is encoded last, and only if present, so earlier files keep their hashes. An optional field inside the terms would have let two files share an encoding. The description still gives the limit under `[terms]`.

Twelve of the ledger's 359 tests failed at first, for the reason that the earlier attempt had found: nothing was ever verified. Ten now run a staged auditor. The two that test ageing say that the venue has none. The simulator's venues have none either, so its sweeps do not cover this rule.

## Keeping the states
The ledger now has each unaudited state's hash, for 32 more bytes. A state is **overdue** once it has waited for `backlog_slots`.

| option | |
| --- | --- |
| archives fetch every state | 8.7 MB a slot each at full size, to be deleted ten seconds later |
| a node fetches every state that it has missed | the same waste, just when it is catching up, and its health would flap |
| both fetch only overdue ones | built. Nothing is sent while an auditor keeps up |

So a state is still lost if all seven disks are changed within `backlog_slots`.

A node deletes its copy only while two archives say that they hold it, and fetches it again if one falls silent. That word comes over the authenticated link that already tells it which proofs they hold. It is not signed apart, as no third party would read it. An archive counts a state only once its present life has checked the hash. Two archives that lie together can now cost balances, where before they could cost only history. The limit keeps its default, because old keys are worth stealing, and a halt voids all that waits.

## Catching up
An auditor calls its `archives` as it calls relays, and asks validators for proofs. If it had to skip blocks, and has an archive, it goes back after 20 s, and then ever less often. A gap that it has since verified is no longer an alarm, since that says nothing of the nodes. At first a missing proof cleared itself too. A simulator's test caught that, and rightly: nodes may have kept the proof back.

Servers could tell an auditor of their archives. That would save one line of its settings, and let a validator choose whom it dials. It warns at its start instead.

Nothing here was measured at full size.
