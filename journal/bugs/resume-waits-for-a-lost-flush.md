# Seconds of failed writes left the result store hanging for good

**Status:** Fixed.

**Found by:** the storage fix tester. A fix had caused it, and b4b186c does not have it.

**How it showed:** After four seconds of `EMFILE` or `EIO` no call was answered, and `SIGTERM` did not end the node. A thread stood in
RocksDB's `Resume()`.

**Cause:** Each hang followed a flush that failed with an earlier flush's error. So RocksDB 7.8 seems to lose a flush that starts while it
is stopped and no `Resume()` runs. This is inferred from its log, and not from its source. b4b186c also stayed down, but without the hang.

**Fix:** `Resume()` runs alone: after all background work has ended, and beside no request for a flush. A compaction that the disk refuses
no longer stops the database.

**Test:** `test_the_result_store_goes_on_after_seconds_of_failed_writes`. The hang is a race, so it catches that only now and then.

**Cost:** None while the disk works.

**What failed:** Waiting for background work alone made the hang rare, but a checkpoint's flush beside the `Resume()` still caused it.
