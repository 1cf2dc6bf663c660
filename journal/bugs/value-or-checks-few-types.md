# `value_or` still cut integers, and its check breaks a header that comes first

**Status:** Fixed in part

**Found by:** the SDK fix tester

**How it showed:** `optional<size_t>().value_or(5000000000)` gave 705032704. A header that uses such a `value_or` before the SDK is included no longer compiles.

**Cause:** [The check](library-cuts-long.md) specialised five pairs of signed types, and a specialisation must come before any use.

**Fix:** Every narrower integer type is checked against operands of 64 bits or more. Operands of 32 bits are not, since `value_or(0)` is in many headers. The error of compilation is left, as it is loud and the cut number was not.

**Test:** The cases `size_or`, `unsigned_or` and `short_or` in `tests/test_unseen_slips.py`. `test_a_header_before_the_sdk_may_use_value_or` is expected to fail.

**Cost:** Such a header must now follow the SDK's.
