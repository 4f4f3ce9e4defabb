# K22: a validator with a full disk printed a panic before its own error

**Cause.** commonware reports a write that fails by panicking. The validator caught that, and then said what was wrong, but the standard hook had printed it first.

**Fix.** The library still panics, as it has no other way. A panic in its consensus or storage is now logged as an error, with its cause. Any other is printed as before.

**Test.** `a_disk_that_takes_no_more_writes_is_not_reported_as_a_panic`, in `validator/src/consensus/tests`.

**Cost.** None.
