# A maker that returned from a standby was not held if its `data/` was restored

**Found by** outside testing of the hold after restores.

**How it showed.** A token that the standby had revoked streamed rules again, and an asset that it had pulled traded.

**Cause.** Only the records knew a maker's editions. Restored records lack the folder's own later ones too, so an unknown edition was not held against the folder.

**Fix.** The file `brakes` keeps where the last 32 runs of editions began. A packet from any other run holds the maker.

**Test.** `restored_records_hold_a_maker_just_if_a_standby_has_run_since`.

**Cost.** Two more syncs at a life's first change of its stops, and at every 1,024th.
