# L6e: a checkpoint of over 64 MB cost a validator's guests their links

**How it showed.** In reading what [L6b](L6b-false-alarms.md) costs. On a staged ledger with tables of full size, a checkpoint has 11 MB. After a triple's runs had failed it had 74 MB, and with false alarms 99 MB.
With no liar, and only a full backlog of proofs, it had 87 MB.

**Cause.** A guest's link ended when over 64 MB waited to be sent on it, and a frame waits until its last byte has gone. A validator sends the next block as if the link carried 100 MB a second. So a slower guest lost its link
in the middle of each checkpoint. The price source, `status`, the custodian's commands and a daemon's first start all begin from one. Without the first, no asset is quoted.

**Fix.** A guest may have as much waiting as any peer, which is the longest message. Relays already allowed that.

**Test.** `a_guest_keeps_its_link_while_a_long_checkpoint_is_on_its_way`, which fails without it. No venue was run with such a checkpoint.

**Cost.** One guest that does not read can hold 256 MB in place of 64. All of them together still hold 512 MB at most, so of many that fetch a long checkpoint at once, the first lose their links.

**A checkpoint longer than a message.** Spoilt jobs were bounded in number, at 112, and not in bytes. With the backlog and a triple's stalled runs they could pass the 256 MB of a message, and whoever needed a checkpoint could not catch up.
Once those that await an inquiry take 128 MB, no other stalled run waits for one, and a spoilt job only on the word of a node that has none waiting. So false alarms cannot silence an honest node.
That alone failed, at 258 MB: jobs that await nothing are kept for a tolerance, in case of a late report, and took the rest. So while all failed jobs take 128 MB, a checkpoint now forgets the oldest of those, unless they ended within a slot.
`failed_jobs_make_no_checkpoint_longer_than_a_message` was expected to fail, and its checkpoint has 184 MB in place of about 350. `a_node_with_no_alarm_waiting_is_heard_though_the_others_have_used_up_the_bytes` is new.

Nothing changes under 128 MB, which is about a hundred jobs at full size, and more than a triple's stalled runs and two liars' false alarms take. Beyond it, a lie goes free if each node that saw it has another alarm waiting,
if it is in a triple's run that only stalled, or if it is first reported over a slot after its job has ended. The bound is fixed, so it leaves too little room for the backlog of a venue that is several times as large.
`a_second_alarm_gets_its_inquiry_however_long_the_failed_jobs_are` is expected to fail.

A guest that asked again was sent another checkpoint, until [L6f](L6f-a-checkpoint-sent-again.md).
