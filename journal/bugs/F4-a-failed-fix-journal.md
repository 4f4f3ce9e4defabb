# F4: a disk that was full for a moment ended FIX, and the daemon said that it was healthy

**How it showed.** Outside testing of the clients' doors found it, on real processes. The disk was full for 4 s, and only a write to `data/fix` failed. Every later Logon was closed without a word, and three fills went unreported
until a restart. Meanwhile `/health` said `ok`, and the status `ready`.

**Cause.** The database takes no write after one has failed. The acceptor only logged the failure.

**Fix.** The failure stops the office, as one of the records does: calls say `stopped`, `/health` fails, and cover goes on. A Logon to a stopped daemon gets a Logout that says to restart it.
Opening the file again at the next Logon was passed over, as the daemon would still be called healthy for as long as the disk stayed full.

**Test.** `a_daemon_that_cannot_write_its_fix_journal_says_that_it_has_stopped`.

**What it cost.** After such a failure HTTP takes no orders either, until the daemon is restarted.

**Later.** FIX's tables [moved into the records](../fix-as-a-core.md), so there is no second file to fail. The Logout went with [F9](F9-a-counted-logout.md), and the log says why a Logon is closed.
The test is the end of `the_acceptor_sends_nothing_to_a_logon_that_it_refuses_nor_once_the_records_have_failed`.
