# A file whose record a rescue has lost is stored again

**Status:** Fixed in 0.9.0. [A rescue closes each table to its files](../a-name-is-one-file.md#after-a-rescue). See `test_a_file_whose_record_was_lost_is_not_doubled` and `test_a_lost_record_is_found_after_all_its_rows_were_updated`. The rest of this page describes 305858cc.

**Found by:** the gaps tester

**How it showed:** A table had 5,370 rows of a file of 3,000.

**Cause:** The file is a new source with a new random id, and its rows in the other partitions stay.

**Fix:** After a rescue, the table is scanned for a sample of each new file's rows: the first 16, and then every row that lies a sixteenth further on. An equal row's digest gives its source's id. If no record has that, the file is refused, and `--resend` makes
the record again with that id. An id that follows from the name was not chosen, as a forgotten source must get new numbers.
The sampled rows may all be gone, so another scan gives the last row of each unknown id in each partition. A file that has most of an id's is treated alike. A follower makes that scan once, and compares each new file with its result.
A record that is made again gets a generation above any that the partitions remember. With a fixed one, they fenced the `--resend` after a second loss of the same record.

**Test:** `test_a_file_whose_record_was_lost_is_not_doubled`, `tests/loading/test_lost_records.py`, and `SourceIdOf.InvertsADigest`.

**Cost:** In a cluster that has had a rescue, each load with a new file scans the table for unknown ids, and once more for about 4,096 sampled rows. Equal rows of a body or a forgotten source stop it too. It needs level 2, and new fields in a sweep.

**What is left:** It misses a file whose sampled rows have all gone or been updated, if half of its last rows were updated too, or over 1,024 unknown ids reach further.
A fresh copy in a running follower's folder is compared only with those last rows, and not with the first 16 of a table that may have rows of bodies.
`test_a_lost_record_is_found_after_all_its_rows_were_updated` is expected to fail.
