# The checks that the first fixes to f41fdff8 still lack

A whole CI run of 02e97d8f, on a machine with a load of up to 540, failed one test: two of the archive's checksums were not listed as local. Its 23 venue tests passed.

| script | what it gave, on saturated cores |
| --- | --- |
| custody 10, files 4, clients 3, maker 3, 4 and 7 | exit 0 |
| custody 1, desk 3, desk 4, core 2 | exit 2, which is no pass. Desk 4's showed a wait in `events()` that has since been bounded |
| maker 2 | exit 1. Cases a to c were right. In d nothing was withheld, and the slot was refused |
| maker 8 | a to d right. e is open |
| custody 2 | exit 1, twice. The committees came back, and the daemon still lacked 27 and 21 slots |
| machines 4, record 3, ops 2, core 6 and 8, desk 7 | not run |

- The capture test was inconclusive at 240 slots, and a trader's cover has changed. Run it at full length.
- The outside check, and `check.py` at full size, were not run. docs/promises.md is not yet revised.
- Many new tests were not seen to fail without their fixes: the custodian's, the price source's, the store's, the archive's and those of a node's health.
- Outside testing of the fixes did not run custody 1 and 10, core 1 and 2, the memory bound, predecessors or a maker's hold.
- In one rolling upgrade from f41fdff8 the venue traded on, nobody was fined, and old backups opened. Three checks failed, and were not repeated: no fill within 40 s of a restore, one slot's proof missing at the end, and at least one of 100 archive objects changed.
- A second reader found these checks weaker than before: `runbook/succession.rs` accepts all of a predecessor's losses, `runbook/money.rs` takes any of three alarms, the simulator runs only with `no_archive`, two tests in `node/src/store/proofs.rs` no longer assert removal, and `outside/users.py` renames refused ids without a bound.
- Outside testing of the core also found, and these are open: a result that was only pledged blocks the last resort (2 of 2 runs), one hung disk among four nodes costs 8 slots (2 of 2), and a node's backup will not start after 128 restarts (2 of 3).
- Outside testing of maker 4's fix had a dead price signed through `cp -p` and `mv`. A file of the same time and length is now passed over. Two old files in turn are still open.
