# The library cut numbers to the 32 bits of a guest's `long`

**Status:** Fixed in part. The rest is open.

**Found by:** the tester of the known issues.

**How it showed:** `strtol` of 3200000000 answered 2147483647, which it does not on the machine of the developer. Release 0.6.0 ended that
call.

**Cause:** The checks for 32 bits were deleted together with those that guessed at the meaning of a service.

**Fix:** `strtol` and `strtoul` end the call, as does `value_or` of a `long` or `size_t` in a file that includes the SDK. What C++ cuts on
every machine, as in `std::accumulate` from 0, stays. Open are a cast to `long`, unsigned arithmetic on `size_t`, and `sscanf` with `%ld`.
The compiler has no check for casts, and its check for unsigned overflow would end every hash. The cure is a guest of 64 bits.

**Test:** `test_the_library_does_not_cut_a_number_to_a_long`, which fails against 0.7.0.
`test_a_number_that_fits_64_bits_is_kept_or_refused` is expected to fail.
The tester's script still reports its `std::accumulate` from 0.

**Cost:** A service that tested `errno` after `strtol` must call `strtoll`.
