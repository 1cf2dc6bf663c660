# A write that an earlier release took is not guarded when it is repeated after a change of its table

**Status:** Open

**Found by:** the API fix tester

**How it showed:** After the upgrade and a new column, the repeat of a keyed insert doubled a row. After a drop and a create, the repeat of a keyed
delete erased the new table's row. A repeated deletion that had found nothing got `409 row_missing`.

**Cause:** Earlier releases kept no note of the table with a key, and no claim by the table's name. Such keys last for `result_retention`.

**Fix:** Only the `409` is mended: that rule does not apply under an old key. Nothing was tried for the rest.

**Test:** `OldKeys.ADeletionThatFoundNothingGetsItsFirstAnswer`, and `OldKeys.ARepeatAfterANewColumnGoesToThePartitionThatRemembersIt`, which is expected to fail.

**Cost:** None.
