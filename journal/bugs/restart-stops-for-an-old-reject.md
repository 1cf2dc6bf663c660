# A restart of PostgreSQL asks for a new copy because of an old reject

**Status:** Fixed in 0.9.0: [nothing is read ahead](../postgres-copies.md). See `test_a_restart_passes_a_bad_row_that_was_never_read_ahead` in `tests/follow/test_postgres_long_texts.py`.

**Found by:** the tester of the followers' fixes. Commit f8f261e1 caused it.

**How it showed:** With `--rejects`, a row's update was rejected. Later thousands of other rows were read ahead, and PostgreSQL restarted
before the log had caught up. The follower stopped for `--copy-again`, though nothing was lost.

**Cause:** `check_replaceable` asks a Bloom filter whether the bad row was read ahead, and that is full after some hundreds of keys.

**What failed:** Two ways were considered, and neither was built. To pass a bad row whose `xmin` is older than the first read ahead is
unsafe: a lost commit may have mended that row, and the restore brings back the old version with its old `xmin`. To remove the check would
bring back a [silent wrong row](read-ahead-survives-a-restore.md), which is worse than a stop. A fix needs the exact keys, for which the note
has no room, or proof that the restart lost no commit.

**Test:** `test_a_restart_passes_a_bad_row_that_was_never_read_ahead` in `tests/follow/test_postgres_long_texts.py` is expected to fail.
