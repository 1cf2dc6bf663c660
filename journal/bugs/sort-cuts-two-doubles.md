# A sort of two doubles by an integer comparator gives a wrong answer

**Status:** No bug

**Found by:** the tester of the SDK fixes, at 96f660c. 0.5.0 has it too.

**How it showed:** `std::sort` of `{0.25, 0.75}` with `std::greater<int64_t>()` left 0.25 first. With three elements the call ends with `overflow`.

**Cause:** [The check of conversions](library-cuts-doubles.md) knows the library's functions by their ABI tag, which the outer functions of the sorts lack.

**Since 0.7.0:** What the library does with a service's numbers is [the service's meaning](../arguments.md#numbers), and its checks are deleted.

**Test:** `test_the_largest_fee_is_the_one_that_its_comparator_chooses` in `tests/sdk/test_standard_library.py`.

**Cost:** None.
