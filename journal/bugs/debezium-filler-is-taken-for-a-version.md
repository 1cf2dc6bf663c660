# A Debezium delete was dropped as stale, since its filler was taken for a version

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** Under PostgreSQL's default identity, a deleted row stayed in a table with `version_by`.

**Cause:** Debezium fills the old row's other columns with their defaults or zeros. Only the filler `0` was known.

**Fix:** No value can tell a filler from data, and no envelope states the identity. So without `--replica-identity=full`, only the columns of the message's key count.

**Test:** `test_a_filler_is_no_version_of_a_delete`.

**Cost:** A source with the full identity must now say so, or its deletes keep no version.
