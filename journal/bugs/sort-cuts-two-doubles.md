# A sort of two doubles by an integer comparator gives a wrong answer

**Status:** Open.

**Found by:** the tester of the SDK fixes, at 96f660c. 0.5.0 has it too.

**How it showed:** `std::sort` of `{0.25, 0.75}` with `std::greater<int64_t>()` left 0.25 first. With three elements the call ends with `overflow`.

**Cause:** [The check of conversions](library-cuts-doubles.md) knows the library's functions by their ABI tag, which the outer functions of the sorts lack.

**Fix:** None was tried.

**Test:** Three cases of `test_the_largest_fee_is_right_or_refused` in `tests/test_gaps_in_the_library.py` are expected to fail.

**Cost:** None.
