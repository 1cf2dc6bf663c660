# A topic that begins with a short tombstone stops its first start

**Status:** Open.

**Found by:** a review of the known issues.

**How it showed:** In a table with `version_by` or with kept rows, a tombstone whose key lacks the partition key is a bad record.

**Cause:** Another writer may have stored its row, and without the partition key that cannot be looked up.

**Fix:** Not tried. It could ask every partition.

**Test:** `test_a_topic_with_versions_may_begin_with_a_short_tombstone`, expected to fail.
