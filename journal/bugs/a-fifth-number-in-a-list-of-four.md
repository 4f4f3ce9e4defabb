# A fifth number in a rule's `fills` was dropped in silence

**Found by** outside testing of files. `rule check` passed `fills = [8, 4, 0, 0, 3]`.

**Cause.** The TOML library stops reading a list once an array is full. A venue's `bands` and `steps` are arrays too.

**Fix.** `read_toml` also reads each file by way of a `toml::Value`, which checks that nothing is left over.

**Test.** `a_fifth_number_of_fills_is_refused`. **Cost.** Each file is parsed twice, and this error names the key but no line.
