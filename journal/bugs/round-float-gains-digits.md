# A round float of Parquet gains digits in an integer column

**Status:** Fixed. A float that is too coarse for its column is refused, even if it is round, so no key of an earlier release is doubled. Tests: `test_a_round_float_gains_no_digits`, `test_a_round_float_doubles_no_key_of_an_earlier_release`.

The rest describes 305858cc, where it was: open. A fix was undone.

**Found by:** the fix of [short fractions](small-parquet-misreadings.md), which left it.

**How it showed:** The 32-bit float of 3e10 was stored as 30000001024 in integer, decimal and string columns, and the double of 1.700000000123e18 gained digits too.

**Cause:** A coarse float passes only because it stands for a short decimal. But `to_chars` spells a whole float without an exponent by its binary value.

**Test:** `test_a_round_float_gains_no_digits` is expected to fail.

**What failed:** 1ad7352c stored the short decimal. Where the float is part of a key, that [doubled the rows that 0.7.0 had loaded](float-key-is-doubled-after-an-upgrade.md), which is worse than storing the float's exact value.
