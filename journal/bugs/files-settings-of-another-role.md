# Another role's setting, and a `[via]` entry with a mistyped host, were passed over

**Found by** outside testing of files and input, at f41fdff8.

**How it showed.** A daemon with a mistyped entry called its relay directly, past its proxy. `recover = true` did nothing in a node's folder.

**Cause.** All roles share one `Config`, and an entry may be for a server that joins later.

**Fix.** Each process checks both when it starts. A typo always leaves a listed server without an entry, so an unknown address is taken only if every server that the role may call has one.

**Test.** `another_roles_setting_and_a_detour_for_a_mistyped_host_are_refused`, which failed without the fix.

**Cost.** Whoever has an entry for a later server must list the others too. `threads`, `archives` and `keep_minutes` are still taken from any role, as `up` has written them into every folder.
