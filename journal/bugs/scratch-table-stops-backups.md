# A job that keeps dropping a scratch table makes every backup fail

**Status:** Fixed.

**Found by:** the storage fix tester. [A fix](backup-over-a-migration.md) caused it, and b4b186c does not have it. That fix stays, since it ended a silent loss.

**How it showed:** `backup` ended with "tables keep being dropped", and left nothing that could be restored.

**Cause:** Each drop begins another pass, and the backup gives up after the fourth.

**Fix:** Partitions [hold their state of the start](../backup-holds.md), so only a drop in the moment in which the holds are taken matters. The
command then takes them again, for up to a minute, which costs one round of the logs each time and no copying.

**Test:** `test_a_table_that_comes_and_goes_all_the_time_stops_no_backup` and `test_rows_that_keep_moving_between_tables_are_in_every_backup`.

**Cost:** See that entry.

**What failed:** Passing over the drops of tables that are younger than the backup. That [lost rows](backup-passes-over-a-rebuilt-table.md), and was undone.
