# Well-defined C++ gave a wrong sum, since clang miscompiled a vector shift

**Status:** Fixed

**Found by:** the client tester, at b4b186c

**How it showed:** `uint8_t(a[i]) >> (uint8_t(b[i]) & 7)` summed to 636,421 for 159,585.

**Cause:** clang 19's WebAssembly backend takes such a shift apart into lanes, and reads each from the uncut vector.

**Fix:** Both vectorisers are off. The SDK's own loops, which add and compare 64-bit integers, ask for it by a pragma.

**Test:** `test_a_loop_of_narrow_shifts_is_compiled_rightly` in `tests/sdk/test_service_checks.py`.

**Cost:** Services must be built again. The SDK's loops are [as fast as before](../sdk-checks.md); a service's own were not measured.
