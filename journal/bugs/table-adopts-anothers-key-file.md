# A table adopted another table's key file, so reads and deletes by key hit the wrong rows

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** Two tables had the same rows and different partition columns. After a restart, a read of sender 7 gave 768 rows of other
senders, and a delete removed them.

**Cause:** A key file named its blocks by their checksums alone, and went to the first table that had such a block.

**Fix:** The head names the table and the column that it is sorted by, and both must match. Files of format 1 are removed at the start and
made again. Locators, the only other derived files, have no name and end with the process.

**Test:** `OwnRows.ATableNeverAdoptsTheKeyFileOfAnotherWithEqualBlocks`.

**Cost:** Key files have format 2. After the upgrade, calls by key read blocks until the files are made again.

**What failed:** Checking each row of a delete against its block was written and taken out again. It reads every block that has the key,
which is what key files are there to spare, and table, column, block checksums and page checksums leave it nothing to find.
