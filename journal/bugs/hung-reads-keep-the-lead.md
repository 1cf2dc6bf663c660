# A node whose reads of the disk hung kept leading

**Status:** Fixed.

**Found by:** the reviewer of the core's fixes.

**How it showed:** On one of three nodes, reads hung while writes and syncs went on. A sum over the table got `504 slow_partitions` for all the 60 s tried, and `status` named no node. Nothing is lost.

**Cause:** [`DiskProbe` and the log](hung-disk-leads-while-idle.md) timed only writes and syncs.

**Fix:** `PosixFiles` knows its oldest read under way. While that is older than 2 s, the node hands its groups to fit nodes. It does not resign, so slow reads on all nodes cause no elections. RocksDB's own reads, and an `open` that hangs, were [timed later](hung-results-keep-the-lead.md).

**Test:** `test_a_leader_whose_reads_hang_gives_way`, which failed before the fix.

**Cost:** Two short locks and an allocation for each read of a file, which was not measured.
