# The rescue of the catalog forgets a `declare-lost` that its survivor missed

**Status:** Open

**Found by:** the rescue fix tester, in the new rescue from one disk.

**How it showed:** A node that had been declared lost was `absent` again after the rescue, and 10 of 24 partitions had no leader until the declaration was repeated.

**Cause:** `reconcile` takes the later copy's losses only for nodes and disks that are new to it.

**Fix:** None was tried. Where both have the same disk, it should take the copy's state and its entries in `lost`.

**Test:** `test_a_node_that_was_declared_lost_stays_so_through_a_rescue`, which is expected to fail.

**Cost:** None.
