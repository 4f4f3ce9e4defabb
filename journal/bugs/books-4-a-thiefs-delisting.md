# A thief's delisting outlasted the decree that replaced its key

**Found by** outside testing of emergencies (2). A copy of the custodian's key gave `delist`, and the trustee replaced the key well within the notice. The asset stopped all the same, for good.

**Cause.** The decree dropped only notices of new keys, and nothing removed a delisting.

**Fix.** A decree that names a custodian drops every notice that has not run out. `cancel-delist` takes one delisting back. What is in force stays: halts and freezes can be ended by the new key, and a listing cannot be undone, as it can have deposits at once and daemons keep its symbol for good.

**Why it is safe.** It changes the ledger's rules, and each step is one that the custodian could take already, or leaves things as they are.

- A delisting only withholds the references of slots from its own on. It is dropped only while that slot is still to open. References that are announced stay as they are, so at worst two slots have no quote.
- A panel is dropped only if it is for slots of which no packet has been sent, just as when a later notice replaces it.
- Clients tell one floor's notice from the next by its slot. So the thief's is not deleted: a notice of the present floor replaces it, by the usual rule.
- All of it is public state. No node has a new duty or deadline, so none can be fined for it.

**Tests.** `a_new_custodian_ends_every_notice_of_the_old_one_and_nothing_that_is_in_force` and `a_delisting_can_be_taken_back_until_its_notice_has_run_out`.

**Cost.** The honest custodian's own pending notices go too, and must be given again. A delisting that has taken effect is still for good.
