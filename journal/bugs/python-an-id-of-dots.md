# Python's `cancel("..")` cancelled every order

**Found by** reading, in outside testing of the desk, and shown against the scripted daemon.

**Cause.** The HTTP library resolved `orders/../cancel` to `cancel`.

**Fix.** The path is sent as it stands. **Test.** `test_an_id_of_dots_cancels_no_other_order` failed before the fix. A proxy that resolves paths itself was not tried.
