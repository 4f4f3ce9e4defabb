# A review of format 5

A model that had written none of them read the changes since 671bc2d0, as merged, up to 2da03449. It built and ran only the ledger's tests. All else is by reading.

**Read:** the changes to `ledger`, `protocol`, `mpc`, `market`, `node`, `validator`, `consensus`, `audit` and `custody`; the client's standby relay; the vault's signer, correction, undoing, payments, outbox and tokens; how a successor is compared with its estate, and how an auditor reads a predecessor. `matching`, `proof` and the contract have not changed.

**Not read:** the desk, FIX, the maker, the store, the pages, the archive, the vault's carrier and status, and the library's handling of a full mailbox in consensus.

## Findings

| | what | fate |
| --- | --- | --- |
| 1 | **A thief's notices outlived a succession.** A decree that names a custodian now drops every notice, and a successor now keeps every notice. With no trustee, a succession is how a stolen key is replaced, so the thief's lower floor, panel and delisting all ran on, and nobody was told. At 671bc2d0 the floor's notice was dropped | fixed: another custodian ends them at a successor too. That only leaves things as they are, so no node has a new duty. An honest custodian that changes its key must give its notices again. `a_successor_that_names_another_custodian_ends_the_old_ones_notices_as_a_decree_does` failed before |
| 2 | **Nodes with no tape could wait for each other for good.** Such a node asked for no place in crews until three others did, and an empty stock counted as having none. So seven that came back in turn, with one file lost, formed no crew | [fixed](bugs/outages-1-a-machine-without-the-stock-took-a-seat.md), with a test that showed it: five that are heard wait for nobody |
| 3 | A changed final block that puts an arrival before one that the ledger has taken has that one taken twice. The custodian bears a deposit. A bond goes back, and its seat's false one then keeps the vault from a successor | [left](bugs/vault-2-a-false-arrival-locked-it.md), and listed as a known issue |

## What held

| change | what was tried |
| --- | --- |
| locked leaves | The mask hashes the earlier epoch's half for pads, under its own domain, with the tape. The later key alone has no such half, and two nodes lack one pair's. Both keys open just what one for both epochs does. No bridge is made across a change of the account's key |
| `unread_makers` | It follows from `barred`, which is public. No estate or daemon's record stores a verdict |
| the standby relay | Both new calls follow from what relays delivered and from the idle mark. An order, a brake and a held-back order change neither |
| three witnesses | A witness counts once for a word. The sum of a block's deposits is checked against the bound before any is added. A successor starts with no word heard, and a new witness is listed as a weakening |
| a vault's deposits in order | Their new `reference` reaches no run and no signer. Those of format 4 sort first |
| dropped notices | No panel is dropped for a slot that may have packets, and the floor's notice is replaced by the usual rule |
| the resumed ration | `unrationed` is at least 1 where it is counted down, and a ration is only ever cleared with its budget |
| waiting for an archive | A proof is checked by its hash, and one that is missing leaves its slot unverified. An archive can add 20 s to each proof that nobody else has, and no more |
| stored formats | No type in an estate or a genesis file has changed, but for `in_force`, which takes no bytes where it is absent. `Measure` has a new last case. The daemons' mark has one new field, with a default, and its days are converted |
| panics | No new `expect`, index or subtraction in the ledger can be reached by a block |

## Tests that were changed

| test | verdict |
| --- | --- |
| the ledger's vault tests, the doubled wait, the reserve | as strict. The silent seat that the doubling no longer covers has its own test |
| trap 9 | as strict. It keeps seed 45 and every assertion, and now also demands that a run with no such fill breaks no promise. The six draws of the lottery that outdated it were not run again |
| three tests of pending fills | as strict. The old seed runs first, and another follows only if the lottery gave no such fill. Every run must keep every promise |
| a predecessor's proofs, deposits from before references, notices at a successor, prices with an exponent, a start below the floor | each stated a rule that was changed on purpose, and now asserts the new one |
| a bond's release at a winding up | as strict: the same statements, with the release after the closing |
| three outside scripts that were restated | as strict. Two of them demand more |
