# The repeat of a keyed write of b4b186c still gets a final `400` for three kinds of body

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** b4b186c answered a keyed insert with `200`. After the upgrade its repeat got `400 bad_row`, so a client that had missed the first answer takes stored rows for refused (W2). The body had one of these:

- a time such as `9999-12-31T23:59:59-05:00`, which is outside the years 0 to 9999 in UTC;
- a whole number with more digits than its `float64` column holds;
- a title such as `a,b` above a header of two columns with another delimiter.

No row was doubled. No fix caused it: [the fix](old-keys-have-no-note.md) says that such a body "is read as before", and misses these.

**Cause:** `read_as_before` turns off only the doubts that have an option. The checks of years and of digits in `cells.cc` and `CsvShapes::check_title` have none.

**Fix:** `read_as_before` turns these three checks off too. It runs only once the key is known to be an old one.

**Test:** `test_a_repeat_with_a_value_that_is_now_refused_gets_its_first_counts` in `tests/upgrades/test_old_values.py`. It needs `old-values.tar.xz` in `tests/fixtures/logs/`: the folder of a node of b4b186c with 4 partitions, after `VALUES` was made as the table `values` and each `post_old_value` was sent.

**Cost:** None.
