# A first use, from the documents alone

Every door was tried against running venues: one from `quillmark up`, and one set up by the runbook on loopback. What broke:

- **Makers could be denied their quotes.** All guests shared 256 sets a slot, and a maker's fills have no prices without them. Now each
  maker has an allowance of its own, and gets each of the last four seals that its link has not had. A trader finds out for itself that it
  got none, since a relay that withholds them would not say so. If one block seals two slots, only the later one's quotes are sent.
- **A record from `audit --follow` did not pass `audit`**, three times in three. A venue that is trading nearly always has a result whose
  proof is yet to come. Holding blocks back until nothing is owed was not built: when proofs take over a slot, that moment never comes.
  The auditor says `--unfinished` instead. It tells those findings by their words, so a test pins them; they should get a type.
- **A failed disk was kept from those who were already waiting.** Streams went quiet, and `quillmark order` hung on. Both are now told.

## The demonstration on two cores
All runs were pinned to two cores of a machine with 32, whose load was between 45 and 210.

| opening stock | seconds | with a busy loop on the same two cores |
| --- | --- | --- |
| 10 | 44, 91, 46, 47 | failed at 151 s, waiting for stock before the last act |
| 24 | 45, 52, 45, 52, 48, 55 | 79, 93; and one run that a full disk ended at 149 s, when it was on its third try at the traffic act |

Stock is made in the idle scheduling class, so any other program on those cores starves it. The slow run and the failed one both waited
for stock, so the demonstration now opens with enough for its whole story. The load differed from run to run, so the rows are only roughly
comparable. The traffic act can still fail on a machine that is starved enough.
