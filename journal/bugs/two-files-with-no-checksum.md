# Damage to `lacks` or `brakes` gave another value

**Who found it, and how it showed.** A list of every place where the program reads a file, and a seeded test that harms each kind in six ways: a flipped bit, zeros, noise, a cut, a link to nothing, and a read that fails.

- A server's `data/lacks` was eight bare bytes. All six harms gave another height or none, so a validator that lacked blocks could be healthy, and its operator would go on to the next server's disk. `data/archived` was read in the same way.
- A daemon's `brakes` was bare JSON. A flipped digit changed its count of revocations, its editions or a maker's stops, and the daemon did not hold.

**Fix.** All three are checked documents, as the auditor's report is. A damaged `brakes` makes the daemon hold, as one that did not parse always has. A server does not stop for its two, as it would be fined. It takes the worst, and is unhealthy until an archive has all up to the height at which it is ready.

**Tests.** `damage_to_any_kind_of_file_is_named_and_never_gives_another_value` and `a_flipped_bit_anywhere_in_the_file_of_brakes_has_the_daemon_hold` failed without the fix. A first version of the second passed without it, as its daemon held throughout for another reason. It now ends with the undamaged file.

**What the seeded test leaves out.** `records`, which has a test of every byte. Files that people write: `config.toml`, `limits.toml`, `rules.toml`. `tokens.json`, which has no checksum. And what is held to the ledger when it is used: a `key`, an estate, a consent, a decree, a share and a viewing key.

**Cost.** A hash of a few hundred bytes beside a write that is synced. Not timed.
