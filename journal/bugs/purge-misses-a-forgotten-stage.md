# A purge left the rows of a stage that the catalog had forgotten

**Status:** Fixed

**Found by:** the check of the promises.

**How it showed:** The catalog's nodes were put back from copies, and no disk was declared lost. A row was deleted and purged, and its bytes stayed in a block of a stage that had been begun after those copies.

**Cause:** The partitions were compared with the catalog only while a disk was declared lost.

**Fix:** A purge asks each partition's leader for its tables, and has those dropped that the catalog does not list.

**Test:** `test_a_purge_erases_a_row_from_a_stage_that_was_forgotten_without_a_lost_disk`.

**Cost:** One more round to the partitions' leaders in a purge.

**What failed:** The first fix set the flag by which a new table disowns all forgotten ones. To set that in every cluster that purges would let the next rescue erase a forgotten table before a later copy of the catalog brings it back.
