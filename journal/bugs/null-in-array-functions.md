# array_position did not find a null

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** It gave null, and so did `string_to_array` with a null separator.

**Cause:** Every function was null for a null argument.

**Fix:** They give DuckDB's answers. `array_position` does so from level 4.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
