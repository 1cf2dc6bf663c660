# The restore of a once rescued cluster stops its followers

**Status:** Fixed

**Found by:** a reviewer of earlier fixes.

**How it showed:** A follower said that nodes had been declared lost, though its feed began after that. The connectors' tester then saw older feeds and files go on across a gap.

**Cause:** The feed's record has the old cluster's mark of rescues, and the new cluster has none.

**Fix:** A restore carries the disks behind the mark in `Catalog::restored_losses`. So a feed that began after the rescue goes on, and one from before it still stops, which the restore used to hide. To accept any mark in a cluster without rescues would have hidden that too.

**Test:** `test_a_feed_outlasts_the_restore_of_a_rescued_cluster`.

**Cost:** A field of level 2, at which every new cluster forms.
