# `table delete --source` kept no versions

**Status:** Fixed

**Found by:** the authors of earlier fixes, by reading.

**How it showed:** In a table with `version_by` and without a key, a late replace brought a deleted row back.

**Cause:** The sweep sent its `DeleteRows` without `keep_us`.

**Fix:** It sends `deleted_version_retention`, as other deletes do.

**Test:** `test_the_deletion_of_a_source_keeps_the_versions_of_its_rows`.

**Cost:** An entry for each deleted row of such a table, for that time.
