# `%` on an `Int128` does not link

**Status:** Open.

**Found by:** the tester of the SDK fixes, at 96f660c. 0.5.0 has it too.

**How it showed:** `wasm-ld` says that `__stack_chk_guard` is undefined.

**Cause:** Debian's builtins for wasm32 use the stack protector.

**Fix:** None was tried in the SDK. The link passes if a service defines `__stack_chk_guard` and `__stack_chk_fail`.

**Test:** `test_a_remainder_of_128_bits_builds` in `tests/test_gaps_in_the_library.py`, whose case `%` is expected to fail.

**Cost:** None.
