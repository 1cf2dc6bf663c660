# A long constant inside an expression misses its float

**Status:** Open.

**Found by:** a tester of the fixes.

**How it showed:** With x = 0.1291863746695706 stored in `v`, `v = x` counted 1, but `v = cast(x as double)`, `v - x = 0` and
`v = case when id = 1 then x else v end` counted 0.

**Cause:** Not confirmed. Only `place_of` was fixed, and `evaluator.cc` probably still rounds the decimal to a neighbouring float.

**Fix:** None has been tried. Compare the column with the bare constant.

**Test:** `test_a_long_constant_keeps_its_value_in_an_expression`, expected to fail.

**Cost:** None.
