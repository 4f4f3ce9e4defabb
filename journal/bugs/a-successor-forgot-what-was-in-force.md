# A successor forgot what was in force

**Found by** outside testing of upgrades and of emergencies, at 671bc2d0 (upgrade 1 and 4, emergencies 3), and by reading (K19).

**How it showed.** A second auditor that a decree had appointed was dropped with no word, and a withdrawal was paid without it. The trustee in force was refused as a weakening, in the same words as a stranger. A thief of a node's key enrolled its own acknowledger. An old description gave a dropped maker its panel back. An account's replaced key was admitted again as a new account, and was paid. A panel under notice held at once, notice of a floor was dropped, and shorter slots shortened a delisting's.

**Cause.** `genesis` took the estate and the genesis file apart field by field, but nothing did that for the ledger's state. So what had no field in the estate was compared with the founding file, or with nothing.

**Fix.** The estate has `InForce`. Each part of the ledger takes its state apart with no `..` in `account_for_estate`, so a new field does not compile until somebody has said whether it carries over. One function, `notice_end`, gives every notice the time that it had left, in the successor's slots. That replaces the refusal of shorter slots during notice of a new key.

**Format 4.** Its program shows neither auditors nor acknowledgers, by any command. The options:

| option | why not |
| --- | --- |
| decode its checkpoints and later blocks here | it would keep format 4's whole state, wire and rules for decrees, enrolments and panels in every later program |
| take `changes` from its audit | it needs every block since the founding, is prose, and has no enrolments |
| let the founders declare them | nobody could check it, which is the bug |
| **a patch, as for format 1** | chosen. `format-4.patch` adds a hidden option that writes a second file. Its own estates, and their hashes, stay as they are |

`estate` refuses the unpatched program, and `genesis` refuses an estate of format 4 that lacks the section. Formats 2 and 3 have no second auditor and no acknowledger, and their estates still lack replaced keys of accounts. If their first trustee's key is revoked, any trustee is listed as a weakening, with its key and the reason.

**Why the rules are safe.** Only `Ledger::new` changes. An inherited enrolment is one that the same operator's key made, with no takeovers, as just after `Enrol`. An inherited notice ends no sooner in real time than it would have, and that of a panel or a floor no sooner than 16 slots after the start, so daemons hear of it twice. No node is asked for anything new.

**Tests.** `ledger/tests/rules/in_force.rs` gives every kind of decree and measure, and compares each term second by second, after a planned end and a crash, in slots of two lengths. `posts_are_compared_with_those_that_decrees_have_left` and `a_description_that_still_names_a_dropped_maker_is_a_weakening`. The lived-in venue of format 4 runs the patch.

**Cost.** Whoever writes or checks an estate of format 4 must build `quillmark-4`. A changed panel, second auditor or witness needs `accept_weaker`. A succession no longer frees an operator who has lost its acknowledger. A takeover's alarm still ends with its venue, but `genesis` and `succeed` list it.
