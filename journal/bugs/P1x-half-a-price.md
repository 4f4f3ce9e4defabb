# P1x: half a line was signed, and whole files were dropped in silence

**How it showed.** A feed died in the middle of a line, and a reference went from 101.25 to 10.00. With `--file`, a Windows-1252 letter in a comment, or UTF-16, lost every price and logged nothing. A BOM lost the first asset, and no last line break the last.

**Cause.** The stream and the file each cut and decoded lines in their own way. One sent what was left at the end, and the other took any error for an empty file.

**Fix.** Both hand on each line with its line break, or an error, and one function in `cli/src/operate/price_lines.rs` judges it. A BOM is skipped, and a comment may be in any 8-bit encoding. A line that has no line break, is not UTF-8, or has a lone carriage return is logged and
counted, and makes a piped command exit with 1. So is a file that cannot be read, and 4,096 bytes with no line break, which were waited for without end. A file has changed if its time, length or inode has, as two writes can have one time.

We did not sign a file's last line once the file had been still for a while: a writer that has died is still too. Nor do we decode UTF-16.

**Cost.** `printf 'ACME 101.25' | quillmark prices` needs its `\n`. A file that is written in place, and not renamed, can be seen half written, and then counts a failure.

**Tests.** `a_line_is_a_symbol_and_a_price_however_it_was_saved`, `an_unfinished_or_unreadable_line_is_no_price_and_says_what_is_wrong` and `a_file_that_is_not_utf8_or_has_gone_is_not_passed_over`, in that file.

## A second look, from outside
On a real venue, a feed that ended in `ACME 100.0` with no line break had nothing signed. The new tests keep every case of the one that they replace. Nobody has yet seen them fail without the fix.
