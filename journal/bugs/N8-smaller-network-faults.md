# N8: five smaller faults of the network, all found by reading

| what went wrong, and why | fix | test |
| --- | --- | --- |
| A node kept each cut of a long round by its stripe's number alone. A peer that shuns a member has fewer stripes, so some were sent a wrong cut, and had to ask for whole shares | cuts are kept by the number of stripes too | `members_that_take_different_numbers_of_stripes_ask_for_nothing` |
| Every attempt tried a name's addresses from the first. If that dropped packets, none lived to reach the second | each attempt starts at the next | `a_name_is_reached_though_its_first_address_drops_packets` |
| The bulk lane had no heartbeat, so if only it was cut the link looked well until TCP gave up | it beats, and 24 s of silence on it end the link | `a_link_ends_if_only_its_bulk_lane_falls_silent_and_not_if_that_is_only_idle` |
| The monitor's port had no limit on connections or on their time | 64 connections, of one request and 10 s each. The oldest makes way | `idle_callers_are_hung_up_on_and_keep_nobody_from_an_answer` |
| `docs/security.md` said that a relay jumps to a checkpoint on one offer | it says what the relay does | |

**Cost.** Four more heartbeats a second each way between servers. A server of this build ends an idle link to one of an earlier build, whose bulk lane does not beat, every 24 s. The monitor keeps no connection alive.
