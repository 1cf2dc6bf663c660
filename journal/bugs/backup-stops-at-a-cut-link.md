# A backup failed beside a cut link

**Status:** Fixed

**Found by:** the review of the caveats in the manual.

**How it showed:** With the link between two zones cut, a backup through a node of one of them failed.

**Cause:** That node asked each partition's leader for its snapshot directly.

**Fix:** From level 4 on it takes the router's way, which the snapshot's id then names.

**Test:** `tests/backups/test_backup_beside_a_cut.py`.

**Cost:** Four new messages. The third node carries the bytes.

**What failed:** Nothing.
