# The switches that are off by default

Beside each, the code says what it gains, why it is off, when to turn it on, and which entry has the decision. We listed them from every flag, optional field, environment variable and cargo feature in `crates/` and `vault/`.
Most had all four. Thirteen fields named no entry, seven had no such comment, and most features said only "for tests".

Not counted: a form of output (`--json`, `--csv`, `--log-json`), the choice of what a command does (`--all`, `--reload`, `--preview`, `decree --add-relay`), and a size, path or address that has a default.

| where | switches |
| --- | --- |
| a description | `no_auditor`, `second_auditor`, `trustee`, `vault`, `capacity.panel`, `pace.hours`, `pace.deep_reserve`, `accept_weaker`, `accept_unfinished` |
| `config.toml` | `monitor`, `send_lead_ms`, `standby`, `acknowledger`, `archives`, `no_archive`, `accept_losses_before_slot`, `recover` |
| daemons and their callers | `--allow-remote`, `--host-name`, `--trust-uid`, `--relays`, `--fix`, `--no-proof`, `--partial`, `--keep-working` |
| operators' commands | `--no-wait`, `--never-credited`, `--drop-accusations`, `--offline`, `--no-other-share`, `--no-other-copy`, `--never-started`, `--lost-validators`, `--latest-records`, `--check`, `--follow`, `--self-test`, `--archive`, `--ledger`, viewing keys and their epochs |
| staged venues | `--deep-reserve`, `--own-connections`, `--fault`, `--add-relay`, `--retire-relay`, `--fixed-leads`, `--daemons`, `count_traffic` |
| cores' settings | the client's `whole_history`, `send_invalid_orders`, `has_no_secrets`, `keeps_words`, `has_standby` and `send_lead`; the auditor's `needs_every_proof` |
| the simulator | the fields of `Plan`, the flags of `simulate`, `REDRAW`, `TIMELINE`, `QUILLMARK_BLESS` |
| cargo | each crate's `testing`, the ledger's `stage`, and `lab` in `serve` |

## Those with no entry of their own
None of these was measured, as none is a matter of speed but the third.

| switch | why off is the default |
| --- | --- |
| `monitor` | it has no token and no TLS. On by default, every process would open a port that its operator had not asked for |
| `--allow-remote`, `--host-name` | a daemon speaks plain HTTP, and sees orders in the clear. A page on another site can point its own name at a loopback address, so only names that were given are answered |
| `--no-proof` | it saves the wait for the proof, but an outcome that is not proved can still be voided by a halt |
| `--keep-working` | a token is mostly revoked because it is in doubt, and then its orders are too |
| `send_invalid_orders` | such an order cannot fill, so a real client declines it at once. Only a test needs the venue's own answer |
| `secure_proofs` | the sweeps are bound by processor time, and only `quillmark verify` needs proofs of full strength |
| `stale_entropy` | it is a planted bug, which shows that the checks see a node sign twice |
| the `testing` features | they hold rigs, faults and a way to force a random word. [`.ci/check-dist`](ci.md#the-harness-behind-a-feature) fails if an operators' program has one |
