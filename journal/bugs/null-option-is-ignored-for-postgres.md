# `--null` does nothing for PostgreSQL

**Status:** Open.

**Found by:** the author of the fixes to followed values.

**How it showed:** With `--null=n/a`, `follow` stores the text `n/a` in a nullable column.

**Cause:** The option is accepted, but is not applied to PostgreSQL's values.

**Fix:** None was tried.

**Test:** `test_the_text_for_null_applies_to_postgres`, which is expected to fail.
