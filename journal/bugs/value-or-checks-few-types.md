# `value_or` still cut integers, and its check breaks a header that comes first

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `optional<size_t>().value_or(5000000000)` gave 705032704. A header that uses such a `value_or` before the SDK is included no longer compiles.

**Cause:** [The check](library-cuts-long.md) specialised five pairs of signed types, and a specialisation must come before any use.

**Fix:** `sdk/flags.txt` includes the checks before each source file, so no use comes first. That lets them cover every wider integer, also of 32 bits, and `double`. `atoi`, which cut numbers as `atol` once did, is checked too.

**Test:** The cases `size_or`, `unsigned_or`, `short_or`, `short_or_int`, `whole_or_half`, `atoi` and `small_ints`, and `test_a_header_before_the_sdk_may_use_value_or`, in `tests/test_unseen_slips.py`.

**Cost:** Services must be built again. `value_or(-1)` of an `optional<uint16_t>` now ends the call, as an implicit conversion does.
