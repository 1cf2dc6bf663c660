# The library cut numbers to the 32 bits of a guest's `long`

**Status:** Fixed

**Found by:** the tester of the known issues.

**How it showed:** `strtol` of 3200000000 answered 2147483647, which it does not on the machine of the developer. Release 0.6.0 ended that
call.

**Cause:** The checks for 32 bits were deleted together with those that guessed at the meaning of a service.

**Fix:** `strtol` and `strtoul` end the call, as does `value_or` of a `long` or `size_t` in a file that includes the SDK. What C++ cuts on
every machine, as in `std::accumulate` from 0, stays. 
`build` refuses a cast from 64 bits to `long` or `size_t`, `scanf`, a left shift in those types, and `npos` or a difference of sizes that becomes an `int64_t`. A sum, a product or a
conversion that does not fit a `size_t` ends the call. [narrow-longs.md](../narrow-longs.md) has the options, and the limit that stays.

**Test:** `test_the_library_does_not_cut_a_number_to_a_long`, `test_a_number_that_fits_64_bits_is_kept_or_refused` and
`test_a_cut_in_a_file_without_the_sdk_does_not_compile`.

**Cost:** A service that tested `errno` after `strtol` must call `strtoll`, and one that mixes a hash in `size_t` must do so in `uint32_t`.
