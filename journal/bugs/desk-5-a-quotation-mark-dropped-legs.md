# desk 5: a quotation mark in a list's notes dropped the later legs

**Found by** outside testing of a trader's daemon, at f41fdff8.

**How it showed.** A note was a ditto mark. `list` made two sales, left out the purchase, and said `filled`.

**Cause.** An open quotation mark takes the following rows into its cell, and notes are never read.

**Fix.** A cell with a line break is refused, by its row, as both lists of the original run now are. Looking only for a mark that is never closed would miss two ditto marks, which close each other.

**Test.** `a_quotation_mark_in_a_note_drops_no_leg`.

**Cost.** A note of several lines is refused too.
