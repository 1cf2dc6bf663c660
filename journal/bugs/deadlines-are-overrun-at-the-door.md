# Requests were refused long after their deadline, or never

**Status:** Fixed.

**Found by:** the `record`, `members` and `outside` testers, at b4b186c.

**How it showed:** A write with 50 ms waited 1.4 s behind large bodies, and for ever on a node whose disk hung. Without a lease every
refusal took 500 ms, and a call's deadline began only then.

**Cause:** No timer covered the wait for a thread or for the catalog.

**Fix:** The deadline counts from the arrival, for calls and reads too. It ends the waits for the catalog and for a thread, and an overdue
body leaves the queue unread. The check of an unknown token before a large body may still take 500 ms.

**Test:** `tests/calls/test_fault_refusals.py`, the last three tests.

**Cost:** One timer a write. A call that waited on a paused node has that much less time.
