# After an outage of all relays, each client drew up to four backlogs

**Found by** outside testing at the limits (L3). After all relays or all servers restarted, few orders were served for 20 slots. Part of that was the relays' own start. The rest was 2,500 clients on each machine, which are 45% busy in a healthy slot.

**How it showed.** With 1,200 traders and six relays that were dead for 20 slots, a trader took 430 µs a slot for 20 slots afterwards, and 190 before. It had 2.8 links on average. That machine was starved by other work, so only those counts mean anything.

**Causes.**
1. With its first relay down, a client calls on all. So each relay that came back sent the whole backlog, and then every slot for at least four more.
2. An outage of 8 to 39 slots gives it two stand-ins. They come back with its own relays, and it kept all four until those had served for eight slots.
3. A thread remembered eight slots' prices, nonces and weights. Clients catch up 16 slots at a time, so each pushed out what the next one needed first.

**Fix.** The relay that links first supplies the backlog alone, and the others stand by (`client/src/returning.rs`). That ends when the client is level, when that relay fails, or when it has been slow at two freezes while another offers more. A stand-in that has proved nothing is left as soon as the client's own relays are up. A thread remembers 64 slots.

**What it gains,** on virtual time, for a trader that was without relays for 26 slots, over the next nine:

| | links after three slots | bytes sent to it |
| --- | ---: | ---: |
| before | 4 | 248,665 |
| after | 2 | 76,642 |

On real processes the extra links were gone seven slots after the restart, and not 19. The machine was too starved to show anything of service, with the fix or without.

**Tests.** `after_an_outage_of_all_relays_a_trader_leaves_its_stand_ins_at_once_and_is_sent_its_backlog_once`, `clients_that_go_through_the_same_backlog_in_turn_work_each_slot_out_once`, and for the cost, `a_relay_that_is_first_back_and_withholds_or_drips_the_backlog_costs_two_slots`.

**Cost.** A hostile relay that is first back can keep a client behind for two more slots, and can leave the receipts out of that backlog. It cannot bring that about, as every other link must have been down. The stand-ins' handshakes are still made.
