# G2: the page said that it was safe to send an order again, and after a restart that traded twice

**How it showed.** Outside testing of the traders' and makers' daemons lost the answer to an order that Chromium had sent, restarted the daemon, opened the page's new address, and sent the same order, as the page
had advised. Both filled: three times of three.

**Cause.** The page kept the id in a variable. The pass changes at each start, so the page had to be loaded anew, and that lost the id.

**Fix.** The id goes into the browser's `localStorage` before the order is sent, under the venue, the account and the order's side, size, symbol and limit. It is removed as [before](D7-the-pages-stale-id.md).
Any tab that sends those terms uses it. An id that lasts must not swallow an order that is meant as a new one, so:

- Other terms always get a new id. Before, they got the kept one, and were refused if that had got through.
- The page lists each order that has had no answer, with a button to forget it.
- If the daemon already had the order, the page says so, with its time and state, and that nothing new was sent. The next send is a new order.

**A fix that was not enough.** At first it left the form filled then, so the second half of a double click would have been that new order. It now empties the size.

**Nor was the second.** Outside testing of the fix saw Chromium send the request again by itself, when its connection ended after a restart. The new daemon refused the old pass, the page took that for the order's refusal and dropped the id,
and a second order was taken: three times of three. The page now keeps the id after `unauthorized` and `too_many`, which the door gives without looking at it. The test had demanded that `too_many` drop it, and now demands the opposite.
Such an order is listed until it is sent again or forgotten, though it may never have got through.

**Test.** `the_page_keeps_an_id_just_while_an_order_with_it_may_have_got_through` now loads the page anew, and in several tabs, and fails with the earlier page. It needs Node.js, and no browser.

**Cost.** Each order's terms pass through the browser's profile, and may leave traces on its disk. Until an order is answered or forgotten, [whoever has the port](T12-local-doors.md) can read them with a page of
its own. A page that may not store data sends no order.

**Limits.** A browser keeps storage by host and port, and writes it to disk a little later. So the id does not reach another browser or a daemon on another port, which the page's advice now says. Nor does it outlast
a private window, or a crash of the browser just after the send. Then only the blotter tells.
