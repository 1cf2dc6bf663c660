# A cluster with a small `body_bytes` could not restore its own backups

**Status:** Fixed.

**Found by:** the `operator` tester, at b4b186c.

**How it showed:** With `body_bytes=4MiB` the restore closed the cluster, and failed at every run.

**Cause:** A step has 4 MiB, and its endpoint had the limit for clients' writes.

**Fix:** The requests of a restore are bounded by `message_bytes`. The command announces its largest, and the node refuses by the limit's
name before anything changes.

**Test:** `test_a_restore_needs_no_large_body_bytes` and `test_a_limit_that_no_step_fits_is_named_before_anything_changes`.

**Cost:** None.
