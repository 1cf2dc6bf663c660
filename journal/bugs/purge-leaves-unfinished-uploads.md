# A purge leaves erased rows in unfinished uploads to S3

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** A row was read back after its upload was completed.

**Cause:** A purge lists only finished objects.

**Fix:** A purge lists the bucket's unfinished uploads, and aborts those of the archive's older writers, bases and eras. It fails if it cannot. In a folder it removes the drafts of older bases.

**Test:** `test_a_purge_aborts_the_archives_unfinished_uploads` in `tests/archive/test_s3_uploads.py`, and `test_a_purge_removes_the_draft_of_an_earlier_base` in `tests/archive/test_lost_objects.py`.

**Cost:** A purge needs the right `s3:ListBucketMultipartUploads`, and lists three times.
