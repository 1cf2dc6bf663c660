# The standard library cuts numbers to a `long` in silence

**Status:** Fixed in part

**Found by:** the SDK fix tester

**How it showed:** `atol`, `strtol` and `std::optional<long>::value_or` gave wrong numbers for 3,200,000,000.

**Cause:** A `long` has 32 bits, and the library's own casts are not checked.

**Fix:** `atol` ends the call. The others are open.

**Test:** The case `cut_by_atol` in `tests/test_right_services.py`. `test_the_library_cuts_no_long_in_silence` is expected to fail.

**Cost:** None.
