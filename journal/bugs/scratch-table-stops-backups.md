# A job that keeps dropping a scratch table makes every backup fail

**Status:** Open

**Found by:** the storage fix tester. [A fix](backup-over-a-migration.md) caused it, and b4b186c does not have it. That fix stays, since it ended a silent loss.

**How it showed:** `backup` ended with "tables keep being dropped", and left nothing that could be restored.

**Cause:** Each drop begins another pass, and the backup gives up after the fourth.

**Fix:** None stands. The cure is to read every partition as of one catalog, or to keep dropped tables until the backup has ended.

**Test:** `test_a_table_that_comes_and_goes_all_the_time_stops_no_backup`, which is expected to fail.

**Cost:** None.

**What failed:** Passing over the drops of tables that are younger than the backup. That [lost rows](backup-passes-over-a-rebuilt-table.md), and was undone.
