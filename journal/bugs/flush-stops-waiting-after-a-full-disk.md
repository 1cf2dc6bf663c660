# After one failed flush, later ones did not wait, so results were lost and erased ones stayed

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** The disks were full twice, and the nodes were then stopped. Up to nine result groups were older than their checkpoints on
every node. After one full disk, an erased result outlasted every purge.

**Cause:** Once RocksDB 7.8 has recovered from a hard error, its `Flush()` only starts the work and reports success. Checkpoints cut the log
on that word, and erasures compacted before their tombstones were in a file.

**Fix:** `RocksFlusher` returns only when a finished flush has the last earlier write, or memory is empty, and otherwise gives the error.
`RocksHistory` checks that a compaction passed over no file with a value in its range, and that the files which it replaced are deleted,
before the erasure's mark goes.

**Test:** `RocksAfterAFault.*` in `os/disk/rocks_flusher_test.cc`.

**Cost:** None was measured. A purge is repeated while a replaced file is still in use.
