# The vault, batches and blocks, used by somebody who wrote none of them

The manual was followed on 0a8a63e5, on four cores of a machine whose load was 150 to 260.

## What held
- **The trial chain.** Deposits, a fill, withdrawals, a pause and its end, two frozen auditors and a frozen chain node. The wallet and the vault came out exact, and a mistyped name was refunded.
- **A vault set up by its page.** Deposits were credited with one signer killed, and nothing was paid with two. The link to the chain and one member were then killed twelve times in a row. Both withdrawals were paid once, and the vault held just the maker's balances and the seven bonds.
- **The custodian's service.** Fifty calls at once with 25 references made 25 deposits. Every bad amount, account and body was refused by name.

## What did not
| seen | cause | now |
| --- | --- | --- |
| A batch that was saved again with a no-break space, or with an accent apart from its letter, **was credited twice** | references were compared by their bytes | NFC, one space for any run, and no invisible marks. Not NFKC, nor case: two references that a bank tells apart would then pass for a repeat |
| After a succession **a maker lacked its last fills**, and that day's export was refused for good. The outside check found this | the reader of a predecessor took a result below the floor for a refused slot. Such a result still clears the one before, and stopping the relays makes one | it is read. The outside check's scenario `unread` then passed, in its one run |
| `status --check` passed with two signers dead. By reading, so did `/health` while no payment was due | only a payment asked the peers | both ask them, the daemon every ten seconds |
| Terms with a mistyped custodian were deployed | no checksum was checked | an address with capitals must have its checksum's. One with none is still taken, as programs write those |
| A token whose `unit` was not the venue's lot raised nothing, and the page's own example did not fit the default `cash_decimals` | `status` only showed both | an alarm, and nothing is paid in. An asset that was listed later is not checked, as the genesis file lacks its lot. `status` no longer says that it is one |
| The vault took `1.500` as 1.50, and `genesis` a typical price of `720.000` as 720 | the other doors' rule was missing | refused |
| `zone = "UTC+2"` was taken. As a POSIX rule that is two hours behind UTC | | refused. So is a holiday whose year has two digits, and a holiday needs no quotes |
| A dead chain node gave "error sending request" to a deposit, which pays again if repeated | | "nothing was sent", and the cause |
| A resting order that a succession ended named slot 59, where its venue had ended at 14 | its claim ran on into the successor | it ends with its venue |
| `/health` called every daemon that was not ready "not in touch", which would explain the frozen one that was seen to say so | one message for all | it points to `trouble`, as was then seen with a frozen account, though not at a successor. This has no test |

Saved again in 20 to 61 ways each, a list, a description with a calendar, the vault's settings and a statement were never misread.
A deposit to a mistyped name is still sent, and refunded: to refuse it, the vault's program would need a second copy of the ledger's names. `carry` still exits with 0 when a statement lacks signatures.

## An order that a backup lacks, in Python's events
The daemon has no row for it, so a program kept it as working for ever.

| option | |
| --- | --- |
| end it as soon as the lists lack it | its fill may be found seconds later, after the program has replaced it |
| match found orders by their terms and slots | two orders can have the same |
| **ask the daemon for its id, until that is no longer `not_ready`** | chosen. `not_found` is `unfilled`. `id_in_use` is a new state, `forgotten`, given after the lists are read again, so that any fill comes first |

On a real restore, two orders ended `unfilled`, and an order and a block `forgotten`, within 4 s of the start.

## Patiences in short slots
In slots of 400 ms an outage of 19 s ended every resting order. That wait, a replacement's wait for a verdict, the wait for void slots and two of a start's allowances now use `Terms::stretched`, as the clients do. A claim stores its own, so that every life agrees.
Left in slots: what a user sets (`retry_slots`, `life_slots`, a block's `--slots`, `max_reference_age_slots`), the guard's 60 slots, and the three slots of an absence, which rest on how soon a standby can trade.

## An id that was told `unfilled`, after a snapshot
No small fix is sound. Take a snapshot at one moment, and a crash at the same moment. If no packet is sealed afterwards, the disk and the ledger are the same in both, so the daemon must do the same in both. It can refuse the id after every crash, which breaks safe retries. Or it can withhold `unfilled` and FIX's rejections until a seal, so that no order ends while the venue is down. Either weakens another promise.

## Times
`scripts/doors.py` times previews, quotes, blocks and a short export through four doors. With 32 or 128 assets no median but a block's was over 40 ms, and a block took one slot for each slice. Pages showed their tables in 0.2 to 0.7 s.
So the worst gap was [a long export](an-export-that-streams.md), and Python's most of all. [Batches](batches.md) has the funding of 4,000 accounts.
