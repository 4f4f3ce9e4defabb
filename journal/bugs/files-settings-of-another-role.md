# Another role's setting, and a `[via]` entry with a mistyped host, were passed over

**Found by** outside testing of files and input, at f41fdff8.

**How it showed.** A daemon with a mistyped entry called its relay directly, past its proxy. `recover = true` did nothing in a node's folder.

**Cause.** All roles share one `Config`, and an entry may be for a server that joins later.

**Fix.** Each process checks both when it starts. A typo always leaves a listed server without an entry, so an unknown address is taken only if every server that the role may call has one.

**Test.** `another_roles_setting_and_a_detour_for_a_mistyped_host_are_refused`, which failed without the fix.

**Cost.** Whoever has an entry for a later server must list the others too. `threads`, `archives` and `keep_minutes` are still taken from any role, as `up` has written them into every folder.

## The four that were left
- Daemons, archives and the price source have thread pools, and passed over `threads`. They now keep to it: `a_daemon_and_the_price_source_keep_to_their_threads`.
- `listen` is refused in the price source's folder, and `keep_minutes` in any but a node's or a validator's. The test above failed on the second of these before.
- `keep_minutes = 12` is still taken from any role, as the `up` of formats 1 and 2 wrote it everywhere. Today's does not.
- `archives` is still taken from a relay and the price source. The manual of f41fdff8 gave it no role, so a file that has it there has followed the manual.
