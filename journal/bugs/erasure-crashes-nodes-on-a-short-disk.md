# Erasing a result on a short disk crashed the nodes, again at each start

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** With less than twice the reserve free and some expired results, one `DELETE /v1/calls/{id}` ended two of three nodes.

**Cause:** The filter that drops expired results was installed for every manual compaction, but got its database only in the rewrite that it
was made for.

**Fix:** There is a filter only during that rewrite, and manual compactions take turns. An erasure also waits for scans that began before
it, whose snapshots would have kept the old value in the files.

**Test:** `RocksErasure.ItWorksOnAShortDiskWhileAnExpiredRangeWaitsForItsRewrite` and
`RocksErasure.AScanThatBeganEarlierKeepsNothingInTheFiles`.

**Cost:** The checkpoint after an erasure waits for a copy of results that is being written.
