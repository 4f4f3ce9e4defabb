# Runbook 1: after a new key, a lost disk lost the older fills

**Found by** outside testing of the operators' runbooks.

**How it showed.** 34 epochs after a `rekey`, a daemon with an empty `data/` had none of its three fills, and `missing_slots` was 0.

**Cause.** The ledger keeps 32 epochs. The daemon took the oldest one's first slot for its key's first, and asked no archive for anything earlier.

| option | why not |
| --- | --- |
| keep the first slot in the ledger | it changes the ledger's state |
| search an archive before starting | a start would wait for one |
| **ask the archives back to the earlier key's last result** | chosen |

**Fix.** The slots before the known first one are missing until a certified result of an earlier epoch bounds them. `data/earlier-key` keeps that bound. It is written at once if the ledger still has the key's epoch. A folder of f41fdff8 has no such file, so by reading one that has met this bug mends itself.

**Tests.** `a_key_whose_first_slot_is_not_known_gets_every_slot_of_its_own_and_no_result_of_an_earlier_key` and `slots_are_missing_until_an_archive_has_shown_them_to_be_an_earlier_keys`. `new_key_loses_its_history.py` passes.

**Cost.** After the upgrade, a daemon with a new key counts the earlier key's slots as missing until an archive has answered.
