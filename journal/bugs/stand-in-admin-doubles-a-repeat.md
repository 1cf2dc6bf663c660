# A keyed insert is stored twice if the restore's own admin is put between its first use and its repeat

**Status:** Fixed.

**Found by:** the tester of the fixes to restores and loads, at 8769dca. It is a regression of e02ce94 and 7a0cb4e: d0bcc98 and 0.4.0 pass.

**How it showed:** A backup has no admin named `admin`, so the restore makes one for the new cluster's token. With that token, 20 keyed inserts go into a table that is partitioned by `_digest`. Then `PUT /v1/principals/admin` with `{"admin": true}` (`tallyhost principal put`), which changes no right. The 20 are repeated under their keys. Each answers `inserted: 1` as before, and the table has 38 or 39 rows.
It breaks W2 ("changes nothing"). It needs no fault. Without the `PUT` there are 20 rows.

**Cause:** `run(PutPrincipal)` changes a live principal's ordinal from `stand_in_ordinal()` to `last_ordinal()`. Its id, and so its write ids, stay. `Write::split` takes the digests from the ordinal, so the repeat's rows get other digests, and go to partitions that do not remember the write. A table with another partition column is not doubled, as the same partitions replay.

**Fix:** No principal's ordinal ever changes. The first `PUT` of the restore's admin only takes up a place in the count, so that later principals still get their first ordinals.

**Test:** `tests/backups/test_repeat_by_a_stand_in_admin.py`.

**Cost:** That admin itself [does not get its first ordinal](principal-of-a-backup-gets-another-id.md). A principal has one more field, within format 6 of the catalog.
