# `lround` and `lrint` of a `long double` were cut to 32 bits

**Status:** Fixed

**Found by:** the services tester.

**How it showed:** `std::lround(3200000000 * 1.25L)` was published as -294967296. `std::optional<long>().value_or(std::move(n))` cut a `const std::int64_t` too.

**Cause:** The SDK checked these functions only for `float` and `double`, and `value_or` not for a constant rvalue.

**Fix:** They end the call with `overflow`. So do `wcstol` and `wcstoul`, which a search of the C library's headers for functions that return a `long` turned up, and `value_or` of an unsigned integer of 128 bits. [Casts and `sscanf`](library-cuts-numbers-to-a-long.md) still cut.

**Test:** Six more cases of `test_the_library_does_not_cut_a_number_to_a_long` in `tests/sdk/test_standard_library.py`.

**Cost:** Services must be built again.
