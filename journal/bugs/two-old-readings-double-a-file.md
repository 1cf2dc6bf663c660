# A file is stored again if its earlier reading differed in two ways

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** In a table without a key, the second `load` of each of these files ended well and doubled every row. With either difference alone it is refused with `same_start`, as `docs/loading.md` says (W11).

- Spark's Parquet in a folder `country=DE/`, loaded with `--timezone` as b4b186c read it, and then with `--folders=columns`, as the new refusal offers.
- CSV under a header such as `"k", "item", "note"`, or Parquet with a round float for a string column, loaded as b4b186c read it with `--unknown-columns=ignore`. The table gained `note`, and the same command ran again.
- TSV loaded with `--folders=columns --backslashes=text`, and then with `--folders=columns --backslashes=escape`.

The first case was also run with b4b186c itself and an upgrade, and so was a CSV file of the second.

No fix caused it: the [guards](new-reading-doubles-an-old-load.md) miss it. No row has to expire. It takes that both differences show in the first row.

**Cause:** Each guard undoes only its own difference. `Lineage::add_older` leaves out the new columns only from the present reading, and not from those of `add_other_row`. For an old Parquet line the node does
find the row under `folders=ignore` or without the column, but says so with `same_start`, which `is_stored` in `old_parquet.cc` takes for "not stored". `seek_plain_reading` drops the folders and the escapes only together.

**Fix:** `other_readings` gives every combination of the differences, and the new columns are left out of each. `load` combines its Parquet readings with `--folders=ignore`, and asks with `look=rows`, whose answer
tells a row that is not stored from one that is stored in yet another way.

**Test:** The three tests of `tests/test_two_old_readings.py`.

**Cost:** A body with two differences is read three more times, and not two. Not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
