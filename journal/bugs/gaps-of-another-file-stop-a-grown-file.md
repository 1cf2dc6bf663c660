# A grown file without a claim is refused because another file has lost a row

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_sources.py`. The rest of this page is from before that.

**Found by:** the tester of the loading fixes, at 098f4d9.

**How it showed:** The first row of `a.csv` had expired, and so had row 3 of `b.csv`. When `a.csv` grew from three rows to four, it got `same_start`, though no row was ever updated.

**Cause:** The [rule for files without a claim](fork-at-an-updated-row.md) doubts any row with that number that comes after no stored row. A row whose predecessor has gone looks exactly like a changed one.

**Fix:** None is in the code. Telling them apart takes a stored mark of updates, which earlier tables lack. The rule stays, since the refusal loses nothing and `same_file=true` settles it, while the bug that it ended lost rows in silence. The manual names this cause.

Such a mark was begun: a flag for each table in each partition, set by an update or a restore, without which no row is a doubt. It needs a new format of manifests, helps no table of an earlier release and none that
has ever been updated, and was left unfinished for that reason.

**Test:** `tests/test_doubt_without_an_update.py` is expected to fail.

**Cost:** None.
