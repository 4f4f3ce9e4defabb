# V8: a validator that was started once with another genesis file deleted its ledger

**How it showed.** `bad_files.py`: "validator0 had 40 files of the ledger, and has 0".

**Cause.** Nothing said whose data a folder held. At its start a validator removed every file after the first that did not verify, which with another genesis file
is the first. One file that could not be read, for once, had the same effect on all after it.

**Fix.** Every node, validator, relay and daemon stamps `data/` with the venue's id, and refuses to start on another venue's data (`Folder::claim_data`).
An archive's record already did. And a validator removes nothing at its start: a file goes only when another is written in its place.

**Tests.** `data_that_is_another_venues_is_refused_and_left_as_it_is`, in `cli/src/folder.rs`, and `a_file_that_cannot_be_read_for_once_costs_none_of_those_after_it`,
in `validator/src/tests/chain.rs`.

**A damaged stamp** read as none, so a start with the wrong genesis file was not refused. To refuse every damaged stamp would have made one bad sector need an operator. So the id is now in the file's name, and
what the file holds is never read: `another_venues_data_is_refused_if_its_stamp_is_damaged`, which was expected to fail, and now tries three kinds of damage.

**A stamp that was gone** did the same. Its name is now also kept outside the data, in `stamped`, which is asked only then: `another_venues_data_is_refused_if_its_stamp_is_gone`. To refuse all data without a stamp would have refused
a new disk for its `lost+found`, and a `ledger/` that was copied in by hand.

**With both gone** the data was still taken by whichever venue the next start named. Data with no stamp is now refused, and the message names the file that says whose it is.
`lost+found` and hidden files are no data: `data_that_has_lost_both_stamps_is_refused_until_its_operator_says_whose_it_is`.

**Cost.** Two more files, `data/venue-ID` and `stamped`. Whoever deletes both, or copies a part of the data into a folder that has never been started, has to make the first by hand.
