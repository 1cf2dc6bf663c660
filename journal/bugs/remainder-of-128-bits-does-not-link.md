# `%` on an `Int128` does not link

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 96f660c. 0.5.0 has it too.

**How it showed:** `wasm-ld` says that `__stack_chk_guard` is undefined.

**Cause:** Debian's builtins for wasm32 use the stack protector.

**Fix:** None was tried in the SDK. The link passes if a service defines `__stack_chk_guard` and `__stack_chk_fail`.

**Since 0.7.0:** The SDK defines the two symbols of the stack protector.

**Test:** `test_remainders_of_128_bits_and_doubles_as_text_link` in `tests/sdk/test_standard_library.py`.

**Cost:** None.
