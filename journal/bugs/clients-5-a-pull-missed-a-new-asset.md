# clients 5: a pull of one side missed an asset that a successor added

**Found by** outside testing of the clients and connectors, at f41fdff8.

**How it showed.** After `rule pull --side bid` and a succession, the maker bought 50 lots of the new asset.

**Cause.** The pull was stored as a list of that day's assets.

**Fix.** With no symbol, a pull and its end cover all 32 places that an asset can have. That needs no new field.

**Test.** `a_pull_of_one_side_covers_the_assets_that_are_not_listed_yet_and_so_does_its_end`.

**Cost.** A pull that f41fdff8 stored cannot be told from pulls by name, so it covers new assets only once it is repeated.
