# Python's `InDoubt` had no id, and the manual's retry bought twice

**Found by** outside testing of the Python library across a restore.

**How it showed.** `data/` was restored during `wait`. That raised `InDoubt` with `id=None`, the retry made a new id, and 154 lots were bought for 77.

**Cause.** The error took its id from the request's body, and these calls have it in the path.

**Fix.** Every call about an order or a parent goes through `Link.about`. `replace` settles its new id before it looks the old order up, and gives that.

Two smaller faults came from the same testing:
- A folder that could not be read during a restore ended `events()` with a `PermissionError`. It is now `Unreachable`, which is retried.
- A size that JSON cannot hold was retried, and then called in doubt. The body is now encoded first, so it raises `TypeError`.

**Tests.** These failed before: `test_every_call_about_an_order_that_a_restore_leaves_in_doubt_gives_an_id`, `test_a_wait_that_has_begun_before_a_restore_gives_its_id`, `test_a_folder_that_cannot_be_read_for_now_is_out_of_reach` and `test_an_order_that_cannot_be_encoded_is_not_in_doubt`.

**Cost.** No call is added.

## Still open
`events()` gives no ending for a working order that a backup lacks. The library would have to make one up, and no state fits: `unfilled` may be false, `unknown` is no ending, and `lost` means an alarm. So nothing was tried.
`test_events_end_a_working_order_that_a_backup_lacks` is expected to fail.
