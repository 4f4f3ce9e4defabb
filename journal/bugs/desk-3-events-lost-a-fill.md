# desk 3: Python's `events()` never gave the fill of an id that had ended unfilled before a restore

**Found by** outside testing of the desk. The account bought 50 lots, and the subscriber's books had none.

**Cause.** An order's progress was kept by id, and a fill was looked at only if that rose. The resent order was never further on than the lost one.

**Fix.** A fill is judged by its slot alone, apart from the order's state. States are kept by id and `taken_ms`, which paging also goes by. A parent is given whenever it differs, and its revisions count only within one connection.

**Tests.** `test_an_id_that_had_ended_unfilled_fills_after_a_restore` failed before the fix. `test_each_later_fill_comes_once_and_no_earlier_one` plays 500 schedules each for a trader and a maker, with pages of three rows. No test has the parents' part. **Cost.** None.
