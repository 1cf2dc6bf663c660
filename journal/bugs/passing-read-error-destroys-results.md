# Two seconds of `EIO` on reads made every node set its results aside

**Status:** Fixed.

**Found by:** the storage fix tester. A fix had caused it, and b4b186c does not have it.

**How it showed:** All three nodes moved `results` to `results.damaged`. No key replayed, and no call was answered again.

**Cause:** The fix for bad sectors turned half a second of refused reads into RocksDB's corruption, which sets the whole store aside.

**Fix:** Only wrong bytes or a missing file set the store aside. A refused read stops the groups that meet it, which take a peer's copy or
go on from the store once it can be read. An error of the disk that RocksDB wraps in a corruption is no damage either.

**Test:** `test_results_outlast_a_time_in_which_no_node_can_read_them` and `test_results_outlast_a_start_at_which_they_cannot_be_read`.

**Cost:** A real bad sector stays in the store until an operator acts: see
[bad-sector-is-never-repaired.md](bad-sector-is-never-repaired.md).
