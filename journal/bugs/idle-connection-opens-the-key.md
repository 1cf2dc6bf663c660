# After a pause, the Python client turned a `403` into a minute's wait and `Unknown`

**Status:** Fixed.

**Found by:** the tester of the SDK fixes, at 96f660c. [The rule for open keys](repeat-is-still-reported-as-refused.md) caused it.

**How it showed:** A client was idle for longer than `http_idle_timeout`, and then sent a write for which it had no right.

**Cause:** Its first attempt went to a connection that the node had closed, and counted as one that may have applied.

**Fix:** An idle connection that has something to read is dropped before it is used.

**Test:** `test_a_refusal_after_a_pause_is_final` in `tests/sdk/test_right_programs.py`.

**Cost:** One poll for each request.
