# A maker's controls, its page, and the venue's health

## The problem
A trial of 5c40f285 as a maker found that a model's `175.253` was refused, that no bid and ask could be sent, that one asset could not be pulled, that CORK's cap halted ACME, and that one oversized DUNE rule took down
the bids in every asset while its POST answered with nothing wrong. The console showed a green "live" while nothing could trade. All that follows is in the daemon's office, which only chooses the words of the slot's one packet.

## Choices
| question | we chose | and not | because |
| --- | --- | --- | --- |
| how a number is read | to the nearest millionth of a cash unit, and rounded once, at the end | rounding it up as it comes | `100.01000000000002` would cost a tick, and a `fair` would be rounded twice |
| what ends a pull by name | only `unpull` | a reset, or a new rule | programs reset caps and stream rules by themselves, and would undo a person's pull |
| how a lapse stops across a restart | the stop is recorded when the rule is taken | recording it at the lapse | a daemon that is down then would never record it. It also needs no new field |
| what `halted` says of one asset's cap | it is set, and `halted_only` names the asset | null | released programs, and our own outside check, watch `halted` and then reset. They would leave the asset stopped for good. The price: `halted` no longer means that nothing is quoted |
| when a cap's pause ends | at a report that finds the window with room | at the packet for a fixed slot | the next report is of an earlier window, and would halt it again at once |
| what the activity counts | what each result held | what the daemon meant to send | late packets and short balances are just what a maker wants to learn of. It is kept in memory, so a restart loses it |
| a bad rule among good ones | the message is refused, as before | taking the rest | a caller that sees an error may count on nothing having changed |
| where the alarms are worked out | in one function for `status` and the console, once a block at most, when somebody asks | at every block | the console gets tens of blocks a second. It calls no validator, so it lacks `ValidatorSilent` and `RelaySilent` |

## Trimming
Liveness depends on the balance after the slot before, whose report may not have come. Three policies were weighed. Only the last was built, so there are no figures for the others.

1. Count unreported quotes as filled, as a cap does. It is never short. But a maker that holds less than twice its needs, and is always live today, would be thinned whenever a report is late, and a trimmed one would quote all and nothing in turn. Being short costs only that slot's quotes, so certainty is not worth this.
2. Trim to the last balance. The quotes then use all of it, so any fill whose report is late takes down every bid for a slot.
3. Leave alone what the last balance covers. Trim anything else to an equal share between this slot and the unreported ones.

A rule that only just fits can still be short until the report comes. Cash is dealt by priority, then to the asset that has had least. With 32 assets at `fills = [8, 8, 8, 8]`, needing 9,635 million and holding 20, no slot of the 14 watched was short.

## What went wrong
- The old tests' statements were all zero, which trimming takes at its word. Their rig now states ample balances.
- The first model in the drawn schedules wanted both sides quoted whenever a cap had room, and failed. With room for one fill only the ask gets it, as it always did. The model now allows one side just then.
- By reading, the cap of a file's rule with no fills never counted as reached, as its smallest fill was zero. It bounded the fills, and halted nothing. That is mended.
- `floor = inf` in a file became null, and so no floor, on its way through `rule send`. It is sent as text, and refused.
- At 375 px, 32 lines about trimmed asks filled two screens. Each is now on its asset's card.

## Times
On a trial venue on four cores of a machine with a load of 41 to 67, every rule oversized. Median / worst of 30 calls, in ms. The office keeps still for 80 ms of each slot.

| | 4 assets | 32 assets |
| --- | ---: | ---: |
| bids and asks for all: WebSocket; HTTP; command | 3.4 / 67; 4.9 / 85; 19 / 55 | 3.3 / 59; 9.5 / 64; 21 / 62 |
| pull or unpull an asset: WebSocket (pull only); HTTP; command | 1.5 / 9; 5.4 / 63; 19 / 114 | 1.9 / 15; 6.5 / 82; 17 / 90 |
| activity: HTTP; command | 3.3 / 74; 19 / 83 | 3.1 / 56; 13 / 56 |
| the console's overview | 2.5 / 9 | 1.3 / 8 |
| the page in Chromium, once: load; pull everything | 1,185; 280 | 588; 100 |

The console said "not trading" 1.8 s after five nodes were paused. With its server paused, the console said so after 4.4 s, the maker's page after 4.5 s and the trader's after 6.3 s.

## Not done
A cap in cash over all assets, and profit and loss. `audit --csv` still gives the trader's side in a maker's rows: its columns are released, and a predecessor's program writes rows into the same file. `fills --csv` has the maker's own side.
A reference price with too many decimals is still refused, as a signed price is never rounded.
