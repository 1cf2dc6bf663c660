# A purge that did not fit left its half copy, which stopped the archive

**Status:** Fixed.

**Found by:** the operator's tester.

**How it showed:** The archive's disk stayed full, no head could be written, and a restore lacked all later writes.

**Cause:** Each attempt of a purge copies into a new era, and only a purge that succeeded removed any.

**Fix:** A new writer removes the eras that no span uses, after its first fence. One without a base can be named by no head, and goes before any write.
One with a base waits until a head of the present term is stored, since a deposed writer's head may be on its way.

**Test:** `test_a_purge_that_does_not_fit_gives_its_room_back`, `StrayEras.*`.

**Cost:** One more listing for each writer. A purge still needs room for a second base, and fails without it. If the disk fills just between a base and its head, and the
keeper changes just then, that era [stays until one head fits](base-without-a-head-keeps-the-disk-full.md).
