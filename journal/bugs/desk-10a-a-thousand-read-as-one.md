# desk 10a and 10b: a list's limits were misread

**Found by** outside testing of a trader's daemon, at f41fdff8.

**How it showed.** A sale with the limit `1.000`, a thousand, filled near 100. And the same list was refused under its own id once a spreadsheet had saved `90.50` as `90.5`, with advice that would have traded it twice.

**Cause.** Trailing zeros were dropped from a price. A parent's repeat was compared as text.

**Fix.** `list`, `block`, `order` and `replace` refuse a limit of one to three digits, a point and three more, unless the venue has three decimals or more. Repeats compare prices. Both checks of the original run now pass.
The daemon itself still takes that form, as programs and FIX engines pad prices with zeros.

**Tests.** `a_point_that_may_mark_thousands_is_refused`, a step of `traders_and_makers_can_use_a_local_venue`, and `a_list_is_the_same_however_its_limits_are_written`.

**Cost.** A script that passes `--limit 101.250` must write `101.25`.
