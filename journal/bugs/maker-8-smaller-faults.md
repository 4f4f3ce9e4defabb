# maker 8: four smaller faults of a maker's daemon

**Found by** outside testing of a maker's daemon. Each test is in `maker/tests/bounds.rs`, and failed before its fix.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| a | a maker with cash, no lots and room for one fill never bid | the cap's room went to the ask, which was then trimmed | books that cannot be paid for are dealt room last. To trim to the holdings first would let a capped asset hold cash that it cannot use |
| b | a streamed rule with fills and no prices never lapsed | it was taken for a stop | a stop is a rule with no fills |
| c | a used cap was said to wait for reports | one message for two causes | it says that no room is left. The asset is not halted, as the file's rule still fits |
| d | a streamed `fair` lifted the file's `max_reference_age_slots` | own prices were excepted after the bounds were joined | they are excepted before |

**Cost.** A program that streams its own prices over a file's rule now stops at the file's age, which is five slots by default.

The fifth, e, has [a file of its own](maker-8e-a-point-for-thousands.md).
