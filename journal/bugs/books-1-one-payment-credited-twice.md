# One payment in was credited twice

**Found by** outside testing of the custodian (money 2) and of emergencies (7, known from reading as K16).

**How it showed.** `RF18 5390 0754 7034` and `RF18539007547034` were two deposits, and so were two references that differed in U+061C. A wire that 59b94395 had credited, with no reference, was credited again when the bank gave it with one.

**Cause.** The reader only shortened runs of spaces, and listed the unseen marks by hand. And the guard on twins left out deposits from before references, on the ground that they had no name to repeat.

**Fix.** `custody/src/reference.rs` names a deposit by its reference without Unicode's White_Space and Default_Ignorable_Code_Point, in NFC, from ICU. The books still show it with its spaces. Format 4's names are keyed hashes of another spelling, so a search tries, in order:

1. the name that format 4 would have given. If it credited both `INV 1 23` and `INV 12 3`, each keeps its own deposit;
2. the new name;
3. the folded references that the books have for a predecessor's deposits.

Books that lack such a reference fall back on the guard on twins, which now counts deposits from before references too. So does the count of transfers that books lack. A batch can say `never_credited`, as the command could.

**Tests.** `references_that_look_the_same_are_the_same`, `a_reference_that_format_4_stored_is_known_in_any_spacing_and_each_of_two_spellings_keeps_its_own_deposit`, `a_deposit_whose_number_goes_to_another_is_sent_again_and_credited_once` and `a_deposit_from_before_references_is_not_credited_again_under_one`. The last replaces a test which asked that books lacking old transfers give a deposit unasked: that was the bug.

**Cost.** A new payment with the account and amount of one from before references needs a person's word, for good. References that differ only in where their spaces are cannot name two payments.
