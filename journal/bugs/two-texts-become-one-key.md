# Two text keys of PostgreSQL become one row

**Status:** Open for times and booleans, and for a feed that 0.7.0 began until it is copied again. Fixed otherwise.

**Found by:** the export tester.

**How it showed:** `7` and `007` were one row in an `int64` key, and deleting one erased the other.

**Cause:** The unique index there compares texts, and the key here their values.

**Fix:** A text that a unique index has must be the plain spelling of its number, or it is a bad record. A time has no one spelling that
most sources use. An old feed may have stored other spellings, whose changes must still find their rows.

**Test:** `test_two_texts_do_not_become_one_key` in `tests/follow/test_followed_values.py`. Its case of a time is expected to fail.

**Cost:** A new copy of padded ids needs a column of strings, even if no two of them are equal.
