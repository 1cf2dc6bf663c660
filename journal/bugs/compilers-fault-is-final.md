# A compiler that was killed or had no room gave a final `400` or `500`

**Status:** Fixed.

**Found by:** the `control`, `outside` and `record` testers, at b4b186c.

**How it showed:** `SIGKILL` gave "the module is too large", and a nearly full disk `500 compile_failed`.

**Cause:** Every signal was put down to the module, and every other failure was final.

**Fix:** Only a refusal of the module and the compiler's own limits are final; the rest is `503 compile_failed`. A pause of the node does
not count against `compile_timeout`. The compiler's folder is private, too.

**Test:** `tests/calls/test_fault_refusals.py`, `test_a_killed_compiler_is_not_the_modules_fault`.

**Cost:** A deploy that no node can compile is retried until the client's patience ends.
