# A store whose predecessor had been mended was not taken for a store

**Who found it, and how it showed.** Outside testing of the operators' tools, on fb12b59d. A store lost the old record at its top, and the archive copied that into `predecessor-ID/`. The last resort and a daemon's `succeed` then failed on it, as "a validator's data". By reading, the archive's own next `succeed` took it for one that had never run.

**Cause.** A store was known only by a manifest or blocks at its top.

**Fix.** A `successor-ID/` in it counts too.

**Test.** `a_store_with_only_a_successors_record_is_still_a_store` failed without it.

**Cost.** One listing of a folder that is no store.

**Rerun.** The script exited with 0, in one run.
