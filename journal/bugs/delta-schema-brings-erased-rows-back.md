# An erased row came back when its Delta table dropped another column

**Status:** Fixed before any release had it.

**Found by:** the tester of the fixes of followers.

**How it showed:** A person was deleted from a Delta mirror and purged. The source dropped an unrelated column, or rescaled a decimal that the mirror stores as text, and the next `load` brought the person back.

**Cause:** A delete kept a hash of the row's values, and a copy took another hash for a change in the source. It compared the mirror's columns and options, but not the source's schema.

**Fix:** The hash is gone, for PostgreSQL too. A copy that starts by itself leaves out every deleted key.

**Test:** `test_another_schema_of_a_delta_table_leaves_it_out`.

**Cost:** [A change that only a copy sees](truncated-source-lacks-a-deleted-key.md) leaves its row out again, which is the lesser harm.

**What failed:** On paper, to compare the source's schema as well. A job that rewrites a column would still bring people back. And the hash outlasts a purge, so whoever has a node's files could test guesses of an erased row's values.
