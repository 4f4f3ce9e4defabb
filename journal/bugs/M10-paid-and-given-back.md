# M10: the last resort gave back a withdrawal that had been paid

**How it showed.** A person accepted an unproved slot, a later withdrawal was paid, and a halt then went back to that slot (`scripts/money/paid_then_voided.py`).

**Cause.** Nothing recorded that "Pay" had been said. See [M2](M2-old-verdicts.md).

**Fix.** It is in the books before it is said. The last resort takes a paid, void withdrawal off its owner's balance, and names what the balance does not cover as overpaid.

**Test.** `a_withdrawal_that_was_paid_and_then_voided_is_not_given_back`.
