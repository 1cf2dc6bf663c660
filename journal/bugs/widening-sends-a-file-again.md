# A widening made a follower send a file again, or stop for good

**Status:** Fixed in 0.10.0.

**Found by:** the tester of loads and followers.

**How it showed:** A row was rejected for an overflow, and the column widened. With a key, a deleted row came back and an update was undone. Without one the follower stopped at each start. A scheduled `load` sent a file whole once the table gained a column that it had.

**Cause:** A record counts and hashes the rows as the table read them, so the same bytes no longer matched it.

**Fix:** `realign_records` reads the record's text under the present schema, and makes the record say what that gives. Values of a gained column are noted, and not sent.

**Test:** `tests/columns/test_columns_under_files.py`.

**Cost:** One more reading of such a file. Rows that were rejected stay in the file of rejects. Without a key, `--resend` of that file is refused, as its numbers have shifted.

**What failed:** Keeping the rejected lines in the record needs unbounded room. Reading under the schema of that time needs a version for each stretch of a growing file, and does not outlast a new schema.

**What is left:** If the load was unfinished and the number of rejected rows changes, nothing says which rows are stored. Without a key the file is then refused, and with one its rows from the position on are sent.
