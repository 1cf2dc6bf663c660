# The standard library cuts numbers to a `long` in silence

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `atol`, `strtol` and `std::optional<long>::value_or` gave wrong numbers for 3,200,000,000.

**Cause:** A `long` has 32 bits, and the library's own casts are not checked.

**Fix:** `atol`, `strtol` and `strtoul` end the call for a number beyond 32 bits; the linker redirects the last two. `value_or` is specialised for signed integers that are given a wider one, and checks it.

**Since 0.7.0:** `atol` is still checked. `strtol` and `value_or` [do what C++ says](../arguments.md#numbers).

**Test:** `test_a_number_that_the_library_cuts_is_cut_as_in_any_cpp` in `tests/sdk/test_standard_library.py`. The case `cut_by_atol` in `tests/sdk/test_right_services.py`.

**Cost:** A service that tested `errno` after `strtol` now ends the call instead, and should use `strtoll` or `from_chars`. The standard does not allow the specialisations, so a new libc++ may break their compilation.
