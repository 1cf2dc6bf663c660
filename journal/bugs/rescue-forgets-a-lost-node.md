# The rescue of the catalog forgets a `declare-lost` that its survivor missed

**Status:** Fixed

**Found by:** the rescue fix tester, in the new rescue from one disk.

**How it showed:** A node that had been declared lost was `absent` again after the rescue, and 10 of 24 partitions had no leader until the declaration was repeated.

**Cause:** `reconcile` took the later copy's losses only for nodes and disks that were new to it.

**Fix:** It takes all of the copy's losses, and the state `dead` with them. It leaves out the present disks of the catalog's own holders, as the group may have gone on from one of those.

**Test:** `test_a_node_that_was_declared_lost_stays_so_through_a_rescue`, and `Reconcile.DisksStayLostUnlessTheCatalogMayHaveGoneOnFromThem`.

**Cost:** A node that has returned since the copy was made counts as lost until it has joined again, which it does by itself.
