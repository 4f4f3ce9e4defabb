# Review of the 18 rounds and the relays

A model that wrote none of the code reviewed all from 30d380a8 to **c7d357f6**, and the draft of the early start. It looked for a leak, money made or lost, a lost report, a cheat that goes free, a last look, and a way for two nodes, a relay or a customer to stop or steer others.

**Nearly all of it was reading.** It ran one simulator test, with four stocks. No finding was shown by a test of its own: each was cured, or written down, by the code's author.

## Found
| | what | state |
| --- | --- | --- |
| R4 | **A leak, before it landed.** A relay chooses its marks, and the client judged each by its own clock. One write of a mark, the message that completes a slot, and another mark asked whether the client's thread had taken over X µs between them, with no network jitter in it. The next position gave the answer. A stream of such pairs would show the gap that taking an order in leaves | cured: the client reads its clock on a grid of 25 ms. It has a unit test. The capture test has no probe of marks |
| R5 | A standby relay could earn a rest with late marks, keep it for ever, and become first at the other's next reconnect. The honest relay's prompt offers then waited two slots each, for 64 slots (P102) | cured: a rest belongs to the relay that earned it |
| R6 | A first relay's own offer erased the standby's later one | cured |
| R2 | If no spare sheet covers a new maker that quoted just before an outage, three or four nodes refuse every slot until five are back (P108). The old circuit traded | **open**, with a test that is expected to fail |
| R1 | A maker's refused withdrawal tells everybody that it had no live quote on that balance in one known slot. A prober whose best price vanishes just then learns whose it was. Before, a refused one changed nothing | **kept**, and in the known limits |
| R3 | The last resort also shows the stretches of quotes that were not live. `audit` lists a sale below its limit, or a `no_quote` from a short reach, with no sign of the reach | kept, and documented |
| R8 | A relay that was late twice, and is prompt again, can be kept resting by the first for up to 64 slots | kept, and documented |
| R7 | A fault test's stock had been raised from 29 to 32 after a promise failed. It passes with 29 on the final circuit | 29 is back. With 26, 27 or 28, some twenty slots in a row are refused with all seven nodes back. The old code was not run with those |
| R9 | `genesis` does not hold a successor that keeps its predecessor's traders to the longest false proof. False proofs have grown, and their bound by 17%. One test has 280,000 traders. A venue near the old bound with many more makers or lanes might be let through with false proofs that nobody could bring | not reckoned, and not told to the author |

P180, a maker's viewing key that opens the result before its epochs, was known, and is open.

## Missed
**It read the line with a real fault, and passed it.** `HiddenState::opening` counted the makers of the estate in the genesis file, whose lists of accounts are always empty. So a successor's first result did not set a maker's withdrawal aside, and its public verdict could be wrong and tell of that maker's last quotes.
The simulator showed it, under the early start's timing, and 93b53dad cures it. The review had taken the field for what its comment says, and had not looked at who fills it.

The cure was then read, and every other use of an estate's accounts: each has the whole estate. The type still does not tell a whole estate from one without its accounts. So the table below is worth less than a test.

## Read, with nothing found
| part | what was checked |
| --- | --- |
| the circuit, with its seven cuts | the ranges of funds, costs, limbs and packed counts at the largest sizes. Any words in the head, limit and reach, and in a maker's packet. That the three ways of `funds.rs` exclude each other, and that nothing passes by a fourth. That an invalid or spoilt lane moves no other. That each opening has a fresh mask |
| withdrawals that are set aside | the verdict is "the whole balance before the first result covers it", whatever the quotes. Also across a refusal and a chain of attempts |
| pending fills | `makers_to_clear`, spare sheets, a maker's new key, inheritance and the last resort. A ticket's maker is fixed in its own slot's state, so there is no last look |
| the fourth word | its pad is used nowhere else, cover's is random, the tag covers it, and a seal cannot splice it from another packet |
| relays by decree | no key or address enters the ranking, no ranking can be empty, and a relay's word takes no other relay away. A relay passes its trial by offers that nobody checks, which gains it nothing that its rank had not |
| a node's file of agreed keys; the hold for copied folders; links' queues and pacing | who can open the file, and when it goes; the order of the hold's writes; what one guest can delay |
| the early start, as drafted on 75383b65 | two transcripts on one tape, a lottery that is read before its table is fixed, and a framed node. It rests on a seal's receipts never growing later. A stall in a booking that is dropped goes unpunished |

## Restated tests
Three tests' names are gone: two with their gadgets, and one that counted rounds from a run's start. No test is newly ignored, and no promise's words changed. P108 and P180 each have a new way to break.

- **As strict:** the faults that were moved to fall inside the shorter run, each of which still asserts that its situation arose; the accomplice that shows a false receipt; `check.py` and `collusion.py`.
- **Looser, as the design is:** the pin on the circuit's work; a maker's withdrawal, a slot later; `fills_when_short` and `may_be_cut_by_the_cap`, by one slot each; a report's lots, which are no longer held to their band.
- **Looser, with no such reason:** `refusals.txt` expects needless refusals in five of 500 schedules, where it had three. Their cause was not told apart.
- **A new excuse:** an order of a client without secrets may be declined if it had not heard the references, after a fault or on a lossy network. The second case was added after a sweep failed. Clients with secrets have no such excuse.

## Not reached
- The provers and verifiers, which did not change. The circuit's stages that did not change were read only where new ones meet them.
- The split of the daemon into eight crates, the maker's restated schedules, exports across a halt, and the lab.
- The relay's windows (`supply.rs`) were read once, and not searched for a slot that is neither sent nor sent again.
- The drafts of the pace and the vault, and whatever the early start's draft gained later.
- No timing was measured. A client's handshakes now run at a low priority, so a relay's sampling of its load, a known limit, may be sharper.
- The simulator's scribbler leaves the reach alone, so only `matching`'s tests send junk there.
