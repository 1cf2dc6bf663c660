# A disk that every catalog has forgotten cannot be declared lost

**Status:** Fixed

**Found by:** the fixer of the rescues, while trying [two rescues from one copy](two-rescues-skip-the-same-ids.md).

**How it showed:** Two keepers of the catalog got new disks, which were then lost. The third went on from a copy from before that, and the copies of the catalog on the other two nodes were damaged.
`declare-lost` succeeded, but some partitions stayed without a leader, and `status` went on advising the same command. Nothing was answered wrongly.

**Cause:** The command names the disks that the catalog has on record for a node. The partitions have voters that only the forgotten versions listed. One whole copy of a later catalog would have brought them back.

**Until 0.6.0:** It had no fix. The nodes would have to report the disks that their replicas wait for, so that the command can name those too.

**Fix:** The nodes that hear of a declaration answer with [the members that the catalog has forgotten](../what-a-rescue-forgets.md), and it names those too.

**Test:** `test_a_rescue_gives_up_a_disk_that_every_catalog_has_forgotten`.

**Cost:** None.
