# The repeat of a half-stored write of b4b186c is refused though its table has not changed since

**Status:** Fixed in part.

**Found by:** the loading fix tester.

**How it showed:** The table was partitioned by `_digest`, and had gained a column long before. The repeat got `422 stored_in_part`, where 0.3.0 finishes the write.

**Cause:** [Such a key](old-keys-have-no-note.md) does not say which columns it was read by, so any altered table with a nullable last column was in doubt.

**Fix:** A body with no value in the last, nullable columns has the same digests either way, and goes on. The refusal no longer states the change as a fact.

**What is left:** With such values it is still refused, and its advice finishes the write. The counts of the partitions could agree by chance for a small body,
and to go by them would then double rows, as 0.3.0 does. That is worse than the refusal, so the fix that brought it stays. Only keys of releases before 0.3.0 lack the note, and no record of that time says
when a column came, so no later release can know which reading is meant. The refusal changes nothing.

**Test:** `test_a_repeat_is_not_refused_for_a_column_that_came_before_it`, whose case `early_texts` is expected to fail.

**Cost:** None.
