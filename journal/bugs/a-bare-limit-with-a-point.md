# `day_value = 500.000` was read as 500

**Found by** outside testing of the daemons. In quotes it was refused.

**Cause.** The check for a point that may mark thousands saw the number only after TOML had parsed it.

**Fix.** It sees each number as it was typed.

**Test.** `a_limit_whose_point_may_mark_thousands_is_refused_without_quotes_too`, which failed before. **Cost.** None.
