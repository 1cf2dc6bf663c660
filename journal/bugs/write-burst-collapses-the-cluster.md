# After a burst of writes the cluster stored and answered nothing

**Status:** Fixed.

**Found by:** the `stress` tester, at b4b186c.

**How it showed:** Six seconds of ten times the load left none of 4,000 writes stored a minute later.

**Cause:** Writes were admitted by bytes alone, so a node took 14,000 of them with a hundred shares each. Looking after those made its turns
outlast `suspect_after`.

**Fix:** A node refuses writes at once while 24,000 shares are open, unless none of a write's partitions has one waiting. The number is half
of what the tester's probe showed to recover.

**Test:** `tests/writes/test_late_writes.py`, `test_a_node_takes_only_as_many_writes_as_it_can_look_after`.

**Cost:** At 1,200 partitions a node takes about 20 bodies at a time that touch them all, and further ones are retried. The effect on bulk
loads was not measured.
