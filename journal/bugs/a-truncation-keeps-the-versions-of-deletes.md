# A followed truncation keeps the versions of earlier deletes

**Status:** Open

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** With `--replica-identity=full`, a row was deleted at version 5, the table was truncated, and the row was inserted with version 1. It was dropped as stale.

**Cause:** A truncation erases the rows, but not their entries in `DeletedVersions`.

**Fix:** None has been tried. Those entries are hashes that do not name their table, so the hash should include a count of the table's truncations, which changes a stored format.

**Test:** `test_a_truncation_forgets_the_versions_of_deletes`, which is expected to fail.
