# Only a purge shortens an archive

**Status:** Open

**Found by:** the review of the known faults.

**How it showed:** An archive grows until a purge, or until another is started in its place.

**Cause:** It has no retention.

**Fix:** None, as that is a new feature.

**Test:** `test_an_archive_can_drop_its_oldest_base_without_a_purge` is expected to fail.
