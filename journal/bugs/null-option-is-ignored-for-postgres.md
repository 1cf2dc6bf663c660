# `--null` does nothing for PostgreSQL

**Status:** Fixed.

**Found by:** the author of the fixes to followed values.

**How it showed:** With `--null=n/a`, `follow` stores the text `n/a` in a nullable column.

**Cause:** The option is accepted, but is not applied to PostgreSQL's values.

**Fix:** It applies as in JSON, to every column outside the primary key.

**Test:** `test_the_text_for_null_applies_to_postgres` in `tests/follow/test_followed_values.py`.

**Cost:** That text in a column that is not nullable is now a bad record. Rows that were stored earlier keep it until `--copy-again`.
