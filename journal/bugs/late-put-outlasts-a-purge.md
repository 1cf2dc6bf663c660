# A deposed writer's late put kept purged rows in the archive

**Status:** Fixed.

**Found by:** the operator's tester, in the code. The test puts the objects there itself.

**How it showed:** A segment or block that reached the store after a purge stayed until the next one. No restore read it.

**Cause:** The older objects were removed only once.

**Fix:** The writer of an archive that has been purged repeats the removal every 10 seconds. A request that is on its way cannot be recalled, so the object may be there for that long,
or until a stopped archive is started again.

**Test:** `test_what_arrives_only_after_a_purge_is_removed_too`.

**Cost:** Five listings every 10 seconds.
