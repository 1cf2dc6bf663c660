# A purge left erased rows in the old versions of a bucket

**Status:** Fixed.

**Found by:** the review of the known issues.

**How it showed:** In a versioned bucket, the removed segments could still be read by their version.

**Cause:** A removal only adds a marker there.

**Fix:** Once an answer has named a version, a purge lists the versions under the archive's prefix, and deletes all but the latest of each object.

**Test:** `test_a_purge_leaves_no_old_version_in_the_bucket`, against MinIO.

**Cost:** Two more rights for such a bucket, without which its purges fail. One with an object lock cannot be purged.
