# `--key 101,102,103` deleted the key 101102103 of a decimal column

**Status:** Fixed

**Found by:** the `engine` tester, at c1e4fcb

**How it showed:** The command printed "1 deleted", and another key's rows were gone.

**Cause:** [The rule of plain digits](listed-keys-read-as-one-number.md) held only for integers.

**Fix:** A decimal key may have only digits, a minus sign and one point.

**Test:** `test_a_list_of_decimal_keys_deletes_no_other_key` in `tests/loading/test_names_and_keys.py`

**Cost:** A key with a decimal comma is refused.
