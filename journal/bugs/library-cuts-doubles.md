# A `double` loses its fraction in silence if a library template converts it

**Status:** No bug

**Found by:** the author tester, at d0bcc98. 0.4.0 has it too.

**How it showed:** `std::accumulate(fees.begin(), fees.end(), 0)` over the doubles 0.25 and 0.5 answers `200` with 0. So does `std::optional<std::int64_t> fee = 0.75`. The same sum in a loop does not compile, and the same `accumulate` over large integers ends the call.
`map.emplace(key, 2.5)`, `push_back({key, 2.5})`, `std::transform` and `std::inner_product` cut too. sdk.md, What is checked, says that an implicit conversion of a `double` to an integer is a compile error, and names no exception.

`value_or` of an `optional<int>` still cuts an `Int<>` argument: 5,000,000,000 becomes 705,032,704. A `float` or `long double` operand loses its fraction.

**Cause:** That check is `-Werror=float-conversion`, and the compiler gives no warning within system headers. The sanitizer, which does see the library's templates, checks only the range of a `double`. `value_or` is specialised for a list of operand types that lacks these.

**Fix:** `tallyhost build` compiles each file to unoptimised LLVM assembly, where every template of the library is still a function with its own name. It puts a call before each conversion of a floating-point number to an integer in those, and compiles the result. The call ends with `overflow` if the number has a fraction.
So `std::optional<std::int64_t> x = std::round(d)` still works. `std::chrono` and the random numbers cut on purpose and are left alone. The same step checks an `Int<>` in `value_or`.
A `double` that the service's own code narrowed to a `float` was no compile error either, against the docs. `sdk/flags.txt` now has that diagnostic.

**What is left:** The compiler evaluates a `static` or `constexpr` constant by itself, and leaves no conversion in the assembly. Only a diagnostic sees that one, and the first attempt below failed with it. A service that is compiled with `sdk/flags.txt` alone lacks the check.

**What failed:** `-Wsystem-headers` was built. It made `accumulate`, `optional`, `emplace`, `push_back` and `transform` fail to compile where they cut. It also refused right code, such as `std::optional<std::int64_t> x = std::round(d)` and the constant `std::pair<std::int64_t, std::int64_t>{1e6, 2}`, since the diagnostic knows only the types.
`tallyhost-compile` cannot make the check. An implicit conversion and a cast, which must go on cutting, both compile to `i64.trunc_sat_f64_s`.

**Since 0.7.0:** What the library does with a service's numbers is [the service's meaning](../arguments.md#numbers), and its checks are deleted.

**Test:** `test_a_number_that_the_library_cuts_is_cut_as_in_any_cpp` in `tests/sdk/test_standard_library.py`.

**Cost:** Services must be built again. Building the risk example took 17.1 s of CPU in place of 15.3, once, on a busy machine. The step depends on the names of libc++ 19, which the test would show if they changed.
