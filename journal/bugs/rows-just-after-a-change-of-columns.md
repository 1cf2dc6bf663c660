# Rows that came just after a change of columns stopped a follower

**Status:** Fixed in 0.10.0.

**Found by:** the tester of loads and followers.

**How it showed:** A file or commit within a second of a new column or a rename stopped the follower, at worst for good. A Delta mirror kept nulls in a column whose new name matched a field.

**Cause:** These followers heard of a change once a second, and took errors under the old schema for final. A Delta mirror compared only the number of columns.

**Fix:** They confirm the table's version before they send, and no error is final if the table has been altered. A Delta mirror is copied after any change.

**Test:** `tests/columns/test_columns_under_files.py`.

**Cost:** One more request for each batch of files.

**What failed:** Refusing pieces under any older version would cut loads in the middle of a file, where a record is hardest to realign.
