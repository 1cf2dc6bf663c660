# A bad sector in the result store or the log was never repaired

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** With `EIO` at one offset of a table file, a result got `503` for good beside two sound replicas. In the log, it kept the
node from starting.

**Cause:** Only wrong bytes counted as damage there.

**Fix:** A node gives up what it cannot read only once the others have shown that each group has a serving leader, and a sound majority of
voters without it (`src/node/caretaker.h`).

- The result store notes each file over which the disk gave `EIO`, be it a table or the manifest, also in a compaction. If three more
  reads fail, the node asks, sets the store aside, and its groups copy from their peers. From the first error until its groups have
  reported their loss, no peer counts it as sound, so nodes that all have the error keep all their stores.
- A node that cannot read its log asks a running node, reads the log once more, and only then sets it aside. Without that word it
  stops after 12 s, and keeps everything.

**Test:** `test_a_bad_sector_in_the_result_store_is_repaired_from_the_peers`, which checks health and replay again,
`test_a_bad_sector_in_the_log_is_repaired_from_the_peers`, and `tests/disks/test_bad_sectors.py`.

**Cost:** An error that lasts over about three seconds on one node costs it a copy of its results, or at a start of all its groups. With
fewer than three replicas, or bad sectors on most of them, the operator still has to decide.

**What failed:** Setting the store or the log aside after such a read [destroyed](passing-read-error-destroys-results.md)
[everything](passing-read-error-destroys-log.md) when all nodes met a passing error, since no peer was asked.
