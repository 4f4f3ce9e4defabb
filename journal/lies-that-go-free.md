# Lies that go free

**These lies keep their bond too.** None gives a wrong answer. Each has a test that is expected to fail.

| what a node does | why it goes free | test |
| --- | --- | --- |
| sends a wrong degree-2 share late in the making of a tape, or in a join, by exactly five | Four witnesses are too few: two corrupt ones can put any polynomial through the two honest ones. The seeds do not give these shares, which depend on the parties' keys. A sheet is played again with the absent nodes. But an inquiry cannot play a tape's degree-4 rounds, and a join's commitment may be extended or spent before they are back. Not tried | `a_tape_or_a_join_that_is_spoilt_among_just_five_is_played_again_with_the_other_two` |
| lies, and the evidence comes only after one of its witnesses has left and the keys have been rotated | The ledger [no longer takes that witness's word](../docs/protocol.md#bonds): three who were corrupt at different times could make [the very same bytes](bugs/K9f-a-witness-that-has-left.md) against an honest node. Honest nodes bring evidence at once, and an inquiry finds other witnesses. With a signing key for each epoch, erased with it, old evidence could stand. Not tried | `evidence_stands_though_one_of_its_witnesses_has_left_since` |
| lies in a triple's run, after it has made more others fail than the stock holds, or in a proof after 16 others, or after 128 MB of jobs, that still await their inquiries | With four honest nodes it can have the stock filled again, and let no inquiry finish. So it can make any number fail at no cost, and they look just like the one with the lie. Each that waits keeps a slot's packets in the ledger's state, so there must be a bound | `every_run_of_a_triple_is_played_again_though_its_liar_has_the_stock_filled_meanwhile` |
| lies in a making that ends before anybody sees it, if the nodes then have no lull for a minute, or before the keys change | Each replay is a whole crew's work, for every maker. Two nodes can end makings faster than that, so some must be forgotten, and replays while the stock is low would cost slots | `a_liar_in_a_making_that_is_cut_short_is_named_though_the_stock_then_stays_low_for_a_minute` |
| signs a header for another transcript, or in a whole crew one of the wrong kind | An honest node that was told something else signs for another transcript too, so that cannot be punished. The kind could be, on three others' word, but not in a triple. Not tried: nothing but the job is lost, as if it had given up | `a_header_for_another_transcript_costs_the_bond` |
| votes for a wrong result in a full crew's run, beside fewer than four honest votes | Three witnesses are no majority. An inquiry would sign the true result, but none is opened without an alarm, and the ledger sees no vote that falls short. Not tried: the run is lost, as if it had not voted | `a_run_of_five_whose_votes_fall_short_is_played_again` |
| lies in a sheet or a join in a way that only the seeds would show | It cannot be done: their seeds would strip the padding from live commitments | `a_wrong_commitment_to_a_sheet_costs_the_bond_though_it_is_never_opened` |

## What no protocol could punish
With the exceptions below, a node pays for a wrong share, result, commitment or column that it signs, for saying nothing to the ledger, and for keeping its place in the seals when it has left half of all runs undone. Giving up on
every job is the last of these (`a_node_that_gives_up_on_every_job_is_slashed_for_its_absences_and_costs_no_slot`). What is left gives no wrong
answer. It cannot stop a full crew's run, and the ledger keeps whoever does it out of other crews, for twice as long each time.

**No protocol could punish these**, as an honest node can be made to look just the same.

| what a node does | why not |
| --- | --- |
| signs the right header, and keeps its words from a peer | "It never sent them" and "I did, and it lies" look alike to everybody else. A demand for the words would change nothing: whoever signed the right hash has them, and would post them |
| sends other words under the right header | Signing each payload would not help. It would send them with a bad signature, which is the same as sending nothing |
| never signs *ready*, or gives up on a whole job, and answers when called to account | A corrupt peer can keep an honest node waiting, which must then say just that. If it cost even an absence, two nodes among five could run up an honest one's |
| leaves up to half of all runs undone, and [rests](../docs/protocol.md#silence) when it must | So does a node that is overloaded, or whose links fail for a moment in each run |
| sends only away notices, one in every five tolerances | So does a node that keeps being restarted. `status` shows its absences, and the custodian can replace it |
| gives every receipt just late enough to be in no crew, or says in each that it hears no peer, and so does no work | So does a node whose links are slow or cut. Everybody can see it, and the custodian can replace it |
| says that it has lost its keys, when called on for nonces | A disk can be lost, and then it is true. It costs one absence. Any three other nodes release them |
| tells its peers another root than it signed, or none, so that runs wait for their seals | So does a node that lacks one packet, or whose link is slow |
| stalls an early run whose booking is then dropped, or lies in it before fewer than five honest members | Others were down or had no cause to start. It cannot be played again, as the seal may have other packets, and nothing stands on it |
| keeps back its nonces while three others release theirs | Nobody waits for them, and a release that comes fourth is never recorded |
| with two others, commits to wrong masks for the public party | Each commitment is sound by itself, and the fingerprint does not say whose is off. It takes three corrupt nodes, and it halts the venue |
| is silent for under 52 beats, counted from the last outage of the ledger | So is a node that restarts, or must call the validators again, on a slow link |
| is silent while fewer than three nodes are heard | The ledger cannot tell whether it is the one that is cut off |

Silence costs at most half a bond while its node keeps the seat, on purpose. Were it to eject, a long outage would end the venue and lock every balance in it.

No punishment shows a secret. Evidence of a [false opening](false-openings.md#the-evidence-for-each-fault-in-a-proof) holds one column whose query the ledger had counted, a call for nonces
comes only after the verdict, and only a void tape's seeds are ever revealed.
