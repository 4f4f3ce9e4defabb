# O11: a trial in alarm that could not start again, and alarms that never ended

**How it showed.** A user of `up` saw `FloorLow` at once, had no way to make a deposit, and was refused the same `--dir`. An operator who dropped an asset from the feed, or lost a validator, failed `status --check` from then on.

| fault | cause | fix |
| --- | --- | --- |
| `FloorLow` | the usual floor was a quarter rounded down, and the alarm is for under a quarter. `genesis` had the same fault | it is rounded up |
| no custodian | the trial's keys come from a seed that is thrown away | it leaves `custodian` and `trustee` |
| no restart | it always founded a venue, and its simulated traders played from slot 0 | it takes the ports of the genesis file that is there, and they join at the present |
| a delisted asset | nothing said that its lack of a price was meant | [halting it](../decrees-and-measures.md) does |
| a departed validator | the same | `status --departed`. It is not on the ledger, as the venue does have no fault to spare, and only a succession mends that |

**Tests.** `the_usual_floor_is_no_alarm_when_every_founding_trader_is_connected` and `a_halted_asset_is_listed_and_its_lack_of_a_price_is_no_alarm`.
The rest was run on real processes, and has no lasting test. A trial of 63 traders that had been stopped for 20 s opened again in 8 s, kept its history, filled an order and had no alarm.
