# `value_or` still cut integers, and its check breaks a header that comes first

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `optional<size_t>().value_or(5000000000)` gave 705032704. A header that uses such a `value_or` before the SDK is included no longer compiles.

**Cause:** [The check](library-cuts-long.md) specialised five pairs of signed types, and a specialisation must come before any use.

**Fix:** `sdk/flags.txt` includes the checks before each source file, so no use comes first. That lets them cover every wider integer, also of 32 bits, and `double`. `atoi`, which cut numbers as `atol` once did, is checked too.

**Since 0.7.0:** What the library does with a service's numbers is [the service's meaning](../arguments.md#numbers), and its checks are deleted.

**Test:** `test_a_number_that_the_library_cuts_is_cut_as_in_any_cpp` in `tests/sdk/test_standard_library.py`.

**Cost:** Services must be built again. `value_or(-1)` of an `optional<uint16_t>` now ends the call, as an implicit conversion does.
