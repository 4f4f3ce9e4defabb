# maker 4: a dead feed's file was signed again when its folder was mounted again

**Found by** outside testing of the price source. The prices of slot 2 were signed for slot 38, and traded.

**Cause.** "No file" was kept as the last version, so the old one was then new.

**Fix.** `operate/price_file.rs`. To keep the last version read is not enough: a mount can change the inode, or uncover an older file. So a file counts as written only if its time is later than at the last look, and is not the newest that it has had.
What was written while it was out of reach is dated by the last look that found it.

**Test.** `a_file_that_comes_back_is_not_written_again`. **Cost.** One write is skipped after the feed's clock is set back.

## Two old files in turn
The second looked like the next write of a feed whose clock had been set back, and was signed. A file that is older than the newest seen now counts only if its time is within two seconds of this machine's clock.
So a feed on another machine whose clock is set back to a wrong time is refused until it passes its newest time. `two_old_files_that_are_put_back_in_turn_are_not_signed` was an expected failure, and passes.
