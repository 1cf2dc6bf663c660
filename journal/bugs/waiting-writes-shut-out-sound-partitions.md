# Writes for a partition that is down get the others refused

**Status:** Fixed in part.

**Found by:** the gaps tester.

**How it showed:** Nearly all large writes to a sound partition got `503 overloaded`.

**Cause:** Waiting writes may hold all of `write_bodies_bytes`.

**Fix:** Once a body is read, a write for an overdue partition is refused if its kind, large or small, holds half of its room. Writes that
come before the partition counts as overdue, which takes 0.25 to 2 s, can still fill all the room until their deadline.

**Test:** `test_writes_that_wait_for_a_lost_partition_shut_out_no_others`. Its case of a burst is expected to fail.

**Cost:** Writes for a partition that is only slow are refused sooner.
