# An archive that could not finish a missed purge copied the cluster again and again

**Status:** Fixed.

**Found by:** the operator's tester.

**How it showed:** Without `s3:ListBucketMultipartUploads`, a bucket grew from 8 to 211 MiB in 95 s, and `archive start` did not end.

**Cause:** The removal failed and ended the writer. The next one saw the old base, and began the purge anew.

**Fix:** If the head's era follows the purge, only the removal is repeated. The cause stays in `status` meanwhile and names the right. The archive's
reported end stands still while it owes a purge, so `archive start` gives up.

**Test:** `test_a_missed_purge_that_cannot_remove_copies_only_once`.

**Cost:** None.
