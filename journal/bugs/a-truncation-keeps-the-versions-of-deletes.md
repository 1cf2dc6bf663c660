# A followed truncation keeps the versions of earlier deletes

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** With `--replica-identity=full`, a row was deleted at version 5, the table was truncated, and the row was inserted with version 1. It was dropped as stale.

**Cause:** A truncation erases the rows, but not their entries in `DeletedVersions`.

**Fix:** Those entries are hashes that do not name their table. From level 2 on, the hash also covers the place of the table's last truncation in its feed, so earlier entries match nothing, and expire.
A count of truncations could differ between partitions, and a restore into another number of them would then lose versions.

**Test:** `test_a_truncation_forgets_the_versions_of_deletes`.

**Cost:** A field in the manifest. At level 1 the versions stay, as replicas of 0.7.0 keep them.
