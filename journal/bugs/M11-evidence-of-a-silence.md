# M11: evidence of a silence did not verify, after an auditor's restart or a hole in the archive

This is K6 too.

**How it showed.** An auditor that restarted during a silence filed 6 seals where the tolerance is 10. An archive with a hole did the same, and kept that file when the hole was filled.

**Cause.** The clerk, which collects the headers, began empty after a restart or a jump, and whatever it drew up was filed.

**Fix.** An auditor's place holds its clerk. A dossier is filed only if it verifies. An auditor draws it up when it later reads the gap, and an archive when it has filled the hole.

**Tests.** `an_auditor_that_restarts_during_a_silence_still_draws_up_evidence_that_verifies`, `an_auditor_that_has_missed_part_of_a_silence_files_no_evidence_until_it_has_read_that`, and
`the_evidence_of_a_silence_that_began_in_a_hole_is_filed_once_the_hole_is_filled`.

**Cost.** The formats of `place` and `report.json`. An archive that fills a hole reads up to an hour of the blocks around it again, and the hole's own.
