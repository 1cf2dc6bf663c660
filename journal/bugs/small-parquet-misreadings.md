# Three small misreadings of Parquet

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** A link to `v=DE` gave null. `v=DE/../other` gave DE. The 32-bit float 99999.9 became 99999.8984375.

**Cause:** Paths were taken as typed. A float that passed for its short spelling was stored by its binary value.

**Fix:** The link is refused, a folder that the path leaves does not count, and a short fraction is stored as it is spelled.
A whole float keeps its exact value: see [its own entry](round-float-gains-digits.md).

**Test:** `tests/loading/test_parquet_paths.py` and `test_parquet_values_keep_their_meaning`

**Cost:** None.
