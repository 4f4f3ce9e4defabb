# desk 8: a list traded on after a cancelled slice had stopped it

**Found by** outside testing of a trader's daemon, at f41fdff8.

**How it showed.** One of two waiting slices was cancelled. The other filled 13 slots later.

**Cause.** A stop only ended the making of slices. Only a cancel of the parent called back those that were out.

**Fix.** Each tick cancels the slices of any parent that has stopped, unless its slots are simply over. A slice's cancel stops the parent when it is asked for, and no longer when the slice ends. In the same run no slice now reaches the market.

**Test.** `whatever_stops_a_list_calls_back_the_slices_that_it_has_out`.

**Cost.** None. A slice whose packet has been prepared may still fill, as any order may, and the parent is `working` until that is known.
