# An archive keeps rows that were purged while another ran

**Status:** Fixed

**Found by:** a reviewer of earlier fixes.

**How it showed:** Archive A was stopped, B ran during a purge, and A was started again. It kept the purged row.

**Cause:** `reach_archive` notes a purge in the catalog only if no archive runs.

**Fix:** Every purge that succeeds is noted, with an epoch from before the running archive began its new base. So that archive does not drop its past twice.

**Test:** `test_an_archive_drops_rows_that_were_purged_under_another`.

**Cost:** One entry of the catalog for each purge. It needs level 2.
