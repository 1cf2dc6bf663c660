# A node whose disk is below its reserve keeps deleted rows for as long as that lasts

**Status:** Fixed in part.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** One node of three was below its reserve, and a row was deleted. It was still in a block of that node after six `scrub_interval`s. A purge failed, as that node never caught up, so it claimed nothing wrong.

**Cause:** A follower without room gets no entries, and so never hears of the delete. It takes a copy only if that is a 32nd smaller than its own files.

**Fix:** The source of a copy says which entry last removed a row. A replica that has lacked such an entry for one `scrub_interval` takes a copy if that fits and is no larger than its own files. Otherwise it deletes its blocks, provided that all other
voters are sound and have room, and waits for room as a damaged replica does. That loses little, since its leader cuts the log that could have brought it up to date within two intervals.
Three cases remain: a partition with two replicas on full disks and a majority without them, a replica that is also damaged, and erased results on a node that has no room for results. A purge fails in all of them, and names the full disk
(`SlowCopies.AreNotTakenByAFullDiskWhichAPurgeNames`).

**Test:** `test_a_deleted_row_leaves_a_node_whose_disk_is_short` in `tests/test_erasure_on_a_short_disk.py`, three tests `ShortCopies.AFullDisk…`, and `PartitionTest.KnowsTheLastEntryThatRemovedARow`. The case of two full disks there is expected to fail.

**Cost:** Such a partition has one copy less until the node has room, so a `declare-lost` of both others can no longer go on from its stale rows. If another of three replicas then fails, the partition stops, as it did before once the log had been cut, which is up to an interval later. The node is not ready meanwhile. The last removal is not saved, so after a source's restart a replica may be given up although no row was deleted. The reply that opens a snapshot has one more field, within wire version 8.
