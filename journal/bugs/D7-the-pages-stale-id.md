# D7: the page kept an id whose date was too old, and was refused for good

**How it showed.** By reading, and then with the page's script run on stubs. While an archive was down, the page's orders were all `not_ready`, though a new [dated id](D4-an-id-that-a-backup-lacks.md#slots-that-no-archive-supplies) would have been taken.

**Cause.** The page kept its id until an order was taken, so that sending again after a silence could not trade twice. It also kept one that had only been turned away.

**Fix.** It counts the sends of an id that have not been turned away, and drops the id when there are none.

**A fix that was not enough.** At first it dropped the id only after one send that was `not_ready`. A mistyped price, or a double click, still left it stale. And a new id that had a found order's label was told
that its last order had got through, though none had been sent.

**Test.** `the_page_keeps_an_id_just_while_an_order_with_it_may_have_got_through`, which fails with either earlier page. It needs Node.js, and without that it only says so.
