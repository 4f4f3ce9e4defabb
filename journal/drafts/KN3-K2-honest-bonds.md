# Draft: a standby (KN3) and a slow link (K2, K2c) cost no bond

[The patch](KN3-K2-honest-bonds.patch) has both fixes, with their tests, docs and journal entries. It changes no ledger rule, and adds no kind of message.

| on real processes, one run each | f41fdff8 | the patch |
| --- | --- | --- |
| a standby starts, and the paused first machine comes back | the whole bond is lost | none is |
| a node is 9.5 s late, and the validators restart | a tenth is lost | none is |
| a dead node, in that run | a tenth | a tenth |

The node's tests and the self-test pass. So do the simulator's `silence`, `known_issues`, `keys`, `left_behind`, `faults`, `clocks`, `durability`, `planted` and `privacy`, and its plain sweep.

Before it lands:
1. A second reader must check the change to `sim/src/promises/wire.rs`. That filed a late receipt under its sender, so two tests of `planted` took a carried one for its carrier's second. It now goes under its signer.
2. Run the rest of the simulator's tests, and those of `crates/cli` and `crates/net`.
3. `Quitter` and `Shuffler` take every late receipt that their node sends for its own. Have them pass a carried one by.
4. Run it beside nodes of f41fdff8. By reading, those drop `Missed` and `Submit` from a node, and keep the link.
5. Remove the known issues K2 and K2c, and with them the staged expected failure, which has no nodes. In `docs/operating.md`, narrow "Never run two" to validators and daemons, and stop `LedgerStalled` promising that no node is fined.

Two daemons with one key still use the same pads. The patch does not touch that.
