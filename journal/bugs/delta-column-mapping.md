# `load` of a Delta table stored the wrong column, or null for a partition value

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** After a rename, a drop or with random file prefixes, the load ended with 0.

**Cause:** Only paths and deletion vectors were read from the log.

**Fix:** A file is refused if the log maps columns, or has a partition column that the path lacks. A first fix read only JSON commits, and so
missed a mapping that was left only in a checkpoint. Now the latest whole checkpoint is read, with its parts or sidecars, and then the later commits.

**Test:** `tests/loading/test_delta_logs.py`. The tests write the logs and checkpoints themselves, and no real Delta writer has been tried.

**Cost:** Such tables must be exported to plain files first.
