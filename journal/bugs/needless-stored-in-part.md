# The repeat of a half-stored write of b4b186c is refused though its table has not changed since

**Status:** Fixed in part.

**Found by:** the loading fix tester.

**How it showed:** The table was partitioned by `_digest`, and had gained a column long before. The repeat got `422 stored_in_part`, where 0.3.0 finishes the write.

**Cause:** [Such a key](old-keys-have-no-note.md) does not say which columns it was read by, so any altered table with a nullable last column was in doubt.

**Fix:** A body with no value in the last, nullable columns has the same digests either way, and goes on. The refusal no longer states the change as a fact.
For other bodies, `OldShares` counts the rows that each partition would have got under each earlier set of columns. The true set always fits what the partitions remember. So the repeat goes on if the present set
fits and no other does, or if the first use was complete under each set that fits. An agreement by chance can only cause a refusal, and never a doubled row.

**What is left:** It is still refused if an earlier set fits too, as when a deletion has reached one partition, found nothing there, and would have had rows for it either way. The history in which the column came
before that deletion and the one in which it came after leave the same state, and need different rows deleted. The refusal changes nothing, and its advice finishes the write.

**Test:** `test_a_repeat_is_not_refused_for_a_column_that_came_before_it` and `OldKeys.AHalfStoredBody*`, of which the last shows what is left.

**Cost:** The rows of such a repeat are hashed once more.
