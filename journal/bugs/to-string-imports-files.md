# `std::to_string` of a double built, but could not be deployed

**Status:** Fixed

**Found by:** a tester, at b837c4a.

**How it showed:** The deploy blamed an import of `fd_close`.

**Cause:** The C library's `vfprintf` writes to `stderr` that it lacks `long double`, which links in the code for files.

**Fix:** Services link the library's variant that has `long double`. So `snprintf` works too.

**Test:** `test_remainders_of_128_bits_and_doubles_as_text_link` in `tests/sdk/test_standard_library.py`.
