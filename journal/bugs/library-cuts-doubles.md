# A `double` loses its fraction in silence if a library template converts it

**Status:** Open

**Found by:** the author tester, at d0bcc98. 0.4.0 has it too.

**How it showed:** `std::accumulate(fees.begin(), fees.end(), 0)` over the doubles 0.25 and 0.5 answers `200` with 0. So does `std::optional<std::int64_t> fee = 0.75`. The same sum in a loop does not compile, and the same `accumulate` over large integers ends the call.
`map.emplace(key, 2.5)`, `push_back({key, 2.5})`, `std::transform` and `std::inner_product` cut too. sdk.md, What is checked, says that an implicit conversion of a `double` to an integer is a compile error, and names no exception.

`value_or` of an `optional<int>` still cuts an `Int<>` argument: 5,000,000,000 becomes 705,032,704. A `float` or `long double` operand loses its fraction.

**Cause:** That check is `-Werror=float-conversion`, and the compiler gives no warning within system headers. The sanitizer, which does see the library's templates, checks only the range of a `double`. `value_or` is specialised for a list of operand types that lacks these.

**Fix:** None was attempted. Warnings within the library's headers could be turned on for this one check, but the library's own conversions would then have to be told from those that it makes for the service.

**Test:** `test_a_number_that_the_library_cuts_gives_no_answer` in `tests/test_doubles_in_the_library.py`. The case `own_loop` is its control.

**Cost:** None.
