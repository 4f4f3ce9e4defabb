# Machines 5: a node whose disk hung took threads and memory with no bound

**Who found it, and how it showed.** Outside testing with faults of machines. With its file system frozen, a node went from 26 to 516 threads, and from 326 to 582 MB, in 100 s.

**Cause.** Each write or removal has a thread, and holds its goods until it ends. Nothing counted them, and the node went on making and taking tapes and proofs.

**Fix.** While its disk is [stuck](core-4-a-hung-disk-among-five.md) a node is in no crew, begins no fetch, takes no proof that is offered, and removes no file. So about ten slots' writes can wait, at most. Those count towards [its bound](../a-bound-on-memory.md).

**Test.** Core 4's shows that the node stands aside. None counts its threads. In the script that found it, the node now stays at 332 MB for 150 s, and goes from 27 threads to 42. We did not find what the last five of those were. It was healthy 15 s after the thaw.

**Cost.** It has no copy of the slots' proofs from a long hang, as if it had been down.
