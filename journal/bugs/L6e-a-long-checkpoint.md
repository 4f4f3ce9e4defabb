# L6e: a checkpoint of over 64 MB cost a validator's guests their links

**How it showed.** In reading what [L6b](L6b-false-alarms.md) costs. On a staged ledger with tables of full size, a checkpoint has 11 MB. After a triple's runs had failed it had 74 MB, and with false alarms 99 MB.
With no liar, and only a full backlog of proofs, it had 87 MB.

**Cause.** A guest's link ended when over 64 MB waited to be sent on it, and a frame waits until its last byte has gone. A validator sends the next block as if the link carried 100 MB a second. So a slower guest lost its link
in the middle of each checkpoint. The price source, `status`, the custodian's commands and a daemon's first start all begin from one. Without the first, no asset is quoted.

**Fix.** A guest may have as much waiting as any peer, which is the longest message. Relays already allowed that.

**Test.** `a_guest_keeps_its_link_while_a_long_checkpoint_is_on_its_way`, which fails without it. No venue was run with such a checkpoint.

**Cost.** One guest that does not read can hold 256 MB in place of 64. All of them together still hold 512 MB at most, so of many that fetch a long checkpoint at once, the first lose their links.

**What is left.** A guest that asked again was sent another checkpoint, until [L6f](L6f-a-checkpoint-sent-again.md).

Spoilt jobs are bounded in number, at 112, and not in bytes. With the backlog and a triple's stalled runs they can pass the 256 MB of a message. `failed_jobs_make_no_checkpoint_longer_than_a_message` is expected to fail: it makes one of about 350 MB, of which L6b's second fix adds under 64.
It takes alarms from all seven nodes, so liars must spoil honest nodes' proofs. One bound in bytes for all failed jobs would mend it, at the price of more lies that go free. That was not tried.
