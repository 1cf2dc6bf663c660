# Answers that were read slowly took memory without bound

**Status:** Fixed.

**Found by:** the `guards` and `stress` testers, at b4b186c.

**How it showed:** 40 reads of one key took 1.4 GiB on a node with 512 MiB.

**Cause:** An answer counted against nothing once it was handed to its connection.

**Fix:** Answers over 64 KiB share half of `bodies_in_flight_bytes` until they are sent. One that does not fit is replaced by `503
overloaded`.

**Test:** `tests/overload/test_request_bounds.py`, `test_answers_that_nobody_reads_are_bounded`.

**Cost:** Slow readers can make other large answers wait. A call that is refused so has been published, and its retry under a key is a
replay.
