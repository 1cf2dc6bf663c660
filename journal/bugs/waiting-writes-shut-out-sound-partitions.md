# Writes for a partition that is down get the others refused

**Status:** Fixed.

**Found by:** the gaps tester.

**How it showed:** Nearly all large writes to a sound partition got `503 overloaded`.

**Cause:** Waiting writes may hold all of `write_bodies_bytes`.

**Fix:** Once a body is read, a write for an overdue partition is refused if its kind, large or small, holds half of its room. Writes that
came before the partition counted as overdue, which takes 0.25 to 2 s, give up their room by the same rule while it has no leader. Their `503` waits until nothing that they sent can enter a log.

**Test:** `test_writes_that_wait_for_a_lost_partition_shut_out_no_others`.

**Cost:** Writes for a partition that is only slow are refused sooner. While over half of the room is held, some writes get `503` in a failover that they would have waited out.
