# The restore of a once rescued cluster stops its followers

**Status:** Open.

**Found by:** a reviewer of earlier fixes.

**How it showed:** A follower said that nodes had been declared lost, though its feed began after that.

**Cause:** The feed's record has the old cluster's mark of rescues, and the new cluster has none.

**Fix:** None. To accept any mark in a cluster without rescues would hide a true gap that the backup holds. A restore must carry the mark.

**Test:** `test_a_feed_outlasts_the_restore_of_a_rescued_cluster`, expected to fail.

**Cost:** None.
