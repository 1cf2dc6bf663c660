# A `double` loses its fraction in silence if a library template converts it

**Status:** Open

**Found by:** the author tester, at d0bcc98. 0.4.0 has it too.

**How it showed:** `std::accumulate(fees.begin(), fees.end(), 0)` over the doubles 0.25 and 0.5 answers `200` with 0. So does `std::optional<std::int64_t> fee = 0.75`. The same sum in a loop does not compile, and the same `accumulate` over large integers ends the call.
`map.emplace(key, 2.5)`, `push_back({key, 2.5})`, `std::transform` and `std::inner_product` cut too. sdk.md, What is checked, says that an implicit conversion of a `double` to an integer is a compile error, and names no exception.

`value_or` of an `optional<int>` still cuts an `Int<>` argument: 5,000,000,000 becomes 705,032,704. A `float` or `long double` operand loses its fraction.

**Cause:** That check is `-Werror=float-conversion`, and the compiler gives no warning within system headers. The sanitizer, which does see the library's templates, checks only the range of a `double`. `value_or` is specialised for a list of operand types that lacks these.

**Fix:** None is in place. One for the doubles was built and works, but came too late for a tester to try it. It adds `-Wsystem-headers`, `-Wno-ignored-attributes` and `-Wno-shift-count-negative` to `sdk/flags.txt`, and turns `-Wc++11-narrowing` off around the include of `wasm_simd128.h` in `dense_sums.h`.
`accumulate`, `optional`, `emplace`, `push_back` and `transform` then fail to compile where they cut. The tests of the examples, of right services and of slips pass, and a sample of `<random>`, `<chrono>`, `<format>` and `unordered_map` compiles without a warning.
It also refuses code that is right and builds today: `std::optional<std::int64_t> x = std::round(d)` and `std::pair<std::int64_t, std::int64_t>{1e6, 2}`. And it turns on every other diagnostic within the library and the SDK, so any template that the sample lacks may warn or fail.
It does nothing for `value_or` of an `Int<>`, on which no attempt was made.

**What failed:** `tallyhost-compile` cannot make the check. An implicit conversion and a cast, which must go on cutting, both compile to `i64.trunc_sat_f64_s`.

**Test:** `test_a_number_that_the_library_cuts_gives_no_answer` in `tests/test_doubles_in_the_library.py`. The case `own_loop` is its control.

**Cost:** None.
