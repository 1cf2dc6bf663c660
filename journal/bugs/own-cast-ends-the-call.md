# A service's own cast ends the call if the library builds its object

**Status:** Fixed

**Found by:** the tester of the SDK fixes, at 96f660c. [The check of the library's conversions](library-cuts-doubles.md) caused it.

**How it showed:** `struct Pay { double amount; int64_t band = static_cast<int64_t>(amount / 10); }` with `emplace_back(25.5)` gets `422 overflow`. 0.5.0 answered.

**Cause:** The compiler emits a default initialiser or argument in its caller, and the check takes every conversion in a function of the library for the library's.

**Fix:** None was tried. Line tables could tell the file of each instruction. The check stays, since the bug that it ended was a silent wrong answer.

**Since 0.7.0:** What the library does with a service's numbers is [the service's meaning](../arguments.md#numbers), and its checks are deleted.

**Test:** `test_a_cast_in_the_services_own_initialiser_cuts` in `tests/sdk/test_right_programs.py`.

**Cost:** None.
