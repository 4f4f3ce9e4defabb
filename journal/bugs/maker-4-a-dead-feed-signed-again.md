# maker 4: a dead feed's file was signed again when its folder was mounted again

**Found by** outside testing of the price source. The prices of slot 2 were signed for slot 38, and traded.

**Cause.** "No file" was kept as the last version, so the old one was then new.

**Fix.** `operate/price_file.rs`. To keep the last version read is not enough: a mount can change the inode, or uncover an older file. So a file counts as written only if its time is later than at the last look, and is not the newest that it has had.
What was written while it was out of reach is dated by the last look that found it.

**Test.** `a_file_that_comes_back_is_not_written_again`. **Cost.** One write is skipped after the feed's clock is set back.
