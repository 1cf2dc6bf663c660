# A file whose record a rescue has lost is stored again

**Status:** Fixed in part.

**Found by:** the gaps tester

**How it showed:** A table had 5,370 rows of a file of 3,000.

**Cause:** The file is a new source with a new random id, and its rows in the other partitions stay.

**Fix:** After a rescue, the table is scanned for a sample of each new file's rows: the first 16, and then every row that lies a sixteenth further on. An equal row's digest gives its source's id. If no record has that, the file is refused, and `--resend` makes
the record again with that id. An id that follows from the name was not chosen, as a forgotten source must get new numbers.

**Test:** `test_a_file_whose_record_was_lost_is_not_doubled`, and `SourceIdOf.InvertsADigest`.

**Cost:** In a cluster that has had a rescue, each load with a new file scans the table, once for about 4,096 sampled rows. Equal rows of a body or a forgotten source stop it too. It needs level 2, and new fields in a sweep.

**What is left:** It misses a file whose sampled rows were all lost or deleted while others stay, and a fresh copy that is put into a folder while its follower runs.

Neither has been tried. `test_a_lost_record_is_found_by_any_row` and `test_a_follower_doubles_no_fresh_copy_of_a_file_whose_record_was_lost` are expected to fail.
