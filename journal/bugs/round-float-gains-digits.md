# A round float of Parquet gains digits in an integer column

**Status:** Fixed.

**Found by:** the fix of [short fractions](small-parquet-misreadings.md), which left it.

**How it showed:** The 32-bit float of 3e10 was stored as 30000001024 in integer, decimal and string columns, and the double of 1.700000000123e18 gained digits too.

**Cause:** A coarse float passes only because it stands for a short decimal. But `to_chars` spells a whole float without an exponent by its binary value.

**Fix:** That short decimal is stored. A power of two, and any float in a `float64` column, keeps its exact value.

**Test:** `test_parquet_values_keep_their_meaning`.

**Cost:** Such a file now reads otherwise than in 0.7.0. Without a key it is refused until `--if-changed=edited`. If the float is part of a key, its rows must be deleted before it is loaded again.
