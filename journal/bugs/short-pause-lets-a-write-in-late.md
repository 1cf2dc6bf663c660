# A pause of under 250 ms let a write apply after its deadline

**Status:** Fixed.

**Found by:** the `promises` tester, at b4b186c.

**How it showed:** A write with a deadline of 50 ms appeared after a read at 140 ms had lacked it.

**Cause:** A loop cannot tell a short stop from being idle, so waits of up to 250 ms were not counted.

**Fix:** The kernel says when the connection last got bytes (`TCP_INFO`), and a request is at least that old. One tick of the kernel
remains, and the manual says so.

**Test:** `tests/writes/test_late_writes.py`, `test_a_short_pause_counts_against_the_deadline`.

**Cost:** One system call a request. Not measured.
