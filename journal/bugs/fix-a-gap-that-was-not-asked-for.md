# Some FIX messages showed a gap that was not asked for

**Found by** reading the session layer, for each kind of message.

| the message | what happened | now |
| --- | --- | --- |
| a Logout | It was answered at once, so a lost cancel waited for the next Logon | A ResendRequest, and the answer once the gap is filled or after 2 s |
| a ResendRequest with a wrong range, or any message with a flawed header | Only a Reject | The Reject, and a ResendRequest |
| one that came early during another gap | Its gap waited for the next message | It is asked for when the first is filled |

**Cause.** The request was made in one branch, which errors and Logouts left early. One function now makes it, after every message.
A Logout that says "MsgSeqNum too low" is still answered at once, as its engine reads no more.

**Tests.** `fix/tests/sessions.rs`. **Cost.** Those 2 s.
