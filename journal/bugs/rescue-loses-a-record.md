# A file whose record a rescue has lost is stored again

**Status:** Open

**Found by:** the gaps tester

**How it showed:** A table had 5,370 rows of a file of 3,000.

**Cause:** The file is a new source with a new random id, and its rows in the other partitions stay.

**Fix:** None has been built. An id that follows from the name and the first row would find them, but a forgotten source must get new numbers. The other way is to scan the table, for each new file after a rescue, for equal rows whose digest fits no record.

**Test:** `test_a_file_whose_record_was_lost_is_not_doubled`, which is expected to fail.
