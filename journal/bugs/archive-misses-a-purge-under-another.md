# An archive keeps rows that were purged while another ran

**Status:** Open.

**Found by:** a reviewer of earlier fixes.

**How it showed:** Archive A was stopped, B ran during a purge, and A was started again. It kept the purged row.

**Cause:** `reach_archive` notes a purge in the catalog only if no archive runs.

**Fix:** None has been tried. Another purge removes the rows.

**Test:** `test_an_archive_drops_rows_that_were_purged_under_another`, expected to fail.

**Cost:** None.
