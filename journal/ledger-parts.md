# The ledger in four parts

**The problem.** `Ledger` was one type with 212 methods, all in one cycle of calls. That a tape is used once, or that a triple's run can be proved,
held only because the code that chose crews happened to ask for nothing else. Six rules could be deleted without failing a test.

**The parts.** `registry`, `safety`, `accountability` and `scheduling` each own their state, and read only the parts before them.

| how they talk | why, or why not |
| --- | --- |
| each gets `&mut` of what it needs | the least code, but a slashing unseats, which ends jobs, which calls members to account: the cycle again |
| a trait for each part's view of the others | it hides the same calls behind more names |
| **a part leaves effects, and the ledger hands them round** | built. Nothing can reach into another part, and the order is one loop |

The scheduler has one way in, a `Proposal`, and `safety` checks each as if a stranger had made it. Writing those checks showed which conditions had only
ever been the scheduler's: the size of a crew, that a triple has committed to what it must prove, that only a candidate's own triple runs on it, the floor, and the backlog.

The old scheduler was first moved behind proposals unchanged, and all 95 of the ledger's tests passed on it (c95870e). Only then was it [replaced](scheduling.md).

**A rejected proposal** is a flaw in the scheduler. Stopping would stop every validator at the same block for good, so it only ends that step. In tests it fails.

**The hostile scheduler** (`tests/rules/hostile.rs`) proposes anything that names things that exist, and a witness keeps its own books. At first only 3 guarded jobs
were reached in 12 seeds, so it now prefers to end jobs that have just had their permit. Afterwards the honest scheduler takes over, and every result must still get its proof.
