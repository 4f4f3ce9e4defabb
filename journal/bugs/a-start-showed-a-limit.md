# A daemon's start showed that its settings name a new asset

**Found by** outside testing of the core (core 3). Only a daemon whose limits, rules or FIX profile named an asset that its folder had not heard of called the validators.

**Fix.** Every daemon asks them at each start, while its listing has a blank place. It waits up to five seconds for the answer, and the call runs to its end whether or not anybody waits. By default a venue has no blank place, and nothing changes.

The other choice was to start the client, and read the settings once a relay has stated the catalog. A mistyped symbol would then stop a daemon eight slots after its start, and three readers of settings would each need a state in which they are not yet read.

**What is left.** If the validators take over five seconds, a daemon that needs the listing calls its relays later than one that does not.

**Test.** `an_asset_is_listed_traded_and_delisted_while_the_venue_runs` starts a daemon whose settings name nothing new. The outside script's hop died when a daemon called before a validator listened, so it was run with a hop that survives that: both daemons made four calls.

**Cost.** At a venue with room to list, a start reads the ledger first. With the validators out of reach it takes five seconds longer.
