# A 32-bit `long` wrapped, and reads out of bounds gave numbers

**Status:** Fixed

**Found by:** the `sdk` tester, at b4b186c

**How it showed:** `long total += amount` gave a negative sum, and `*` of an empty optional gave 0.

**Cause:** The flags checked nothing.

**Fix:** The flags turn on the library's hardening and the compiler's checks of signed overflow, truncation and bounds, with handlers that name the line. The SDK's own loops are exempt. A `Slice` checks its index, and `lround` its range.

**Test:** `test_a_value_that_would_be_lost_ends_the_call` in `tests/sdk/test_service_checks.py`.

**Cost:** Services must be built again. See [the measurements](../sdk-checks.md). Casts and unsigned arithmetic still wrap, as C++ defines, and so does `floor<minutes>` beyond the year 6053.
