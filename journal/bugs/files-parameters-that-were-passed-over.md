# A parameter or a setting was passed over in silence

**Found by** outside testing of files and input, at f41fdff8, and by reading for the same mistake.

**How it showed.** `POST /v1/orders?dry_run=true` took the order, and `GET /v1/working?symbol=BOLT` listed every asset's.

**Cause.** Each path had to ask for its query to be checked.

**Fix.** One layer refuses a query or a body wherever the daemon's own description lists none. Halts, pulls, single cancels and revocations act whatever their bodies are. At first only pulls did, and outside testing showed that a halt with a note in its body had worked before.
A `[via]` entry that is not HOST:PORT, `threads = 0`, a `--host-name` with a scheme or a port, and an empty `--fix-name` are refused too.

**Tests.** `every_path_refuses_a_parameter_that_it_does_not_list`, `a_setting_of_another_form_is_refused`.

**Cost.** A program that adds a query of its own, as to defeat a cache, must stop. A mistyped host in `[via]` was [mended later](files-settings-of-another-role.md).
