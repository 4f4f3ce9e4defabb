# F6: after a restore and a halt, the report that undid a FIX fill had the fill's own ExecID

**How it showed.** A tester of the fixes to the clients' doors found it, on real processes. A session was told of a fill. The venue halted, and a backup from before the fill was put back. The session got Canceled under the fill's ExecID,
and no Trade Cancel. A receiver that drops an ExecID which it has seen keeps a fill that did not happen.

**Cause.** A Trade Cancel was sent only if the journal showed the fill as told. Otherwise the order ended as any unfilled one does, under the name that a fill has too.

**Fix.** A void order always gets its Trade Cancel. If the journal does not show the fill as told, Canceled follows, under an ExecID of its own. Sending the fill first was passed over, as it is known not to stand.

**Test.** The last case of `a_session_that_was_told_of_a_fill_is_told_once_that_a_halt_has_undone_it`, which used to demand the faulty report.

**What it cost.** A client that was away for both the fill and the halt gets a Trade Cancel that names a fill which it never had.
