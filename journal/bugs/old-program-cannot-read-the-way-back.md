# After the finish, 0.7.0 could not restore an archive to a time before the upgrade

**Status:** Fixed.

**Found by:** the operator's tester.

**How it showed:** Its `restore --to` said "damaged or of a newer format".

**Cause:** At level 2 the head had a copy of the label, and the one head serves all times.

**Fix:** The copy is an object of its own, `spare-label`, and the head is as 0.7.0 wrote it. So the copy needs no level either.

**Test:** `test_the_first_release_reads_the_head_of_any_archive`.

**Cost:** One more object, which each writer reads once.
