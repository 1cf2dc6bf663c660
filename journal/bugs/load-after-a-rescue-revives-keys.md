# After a rescue, a repeated load brings deleted rows with keys back

**Status:** Fixed in 0.9.0. [A rescue closes each table to its files](../a-name-is-one-file.md#after-a-rescue). See `test_a_lost_record_of_a_replacing_load_brings_no_erased_row_back`. The rest of this page describes 305858cc.

**Found by:** a tester of rescues.

**How it showed:** A row was deleted and purged. After `declare-lost`, the same `load` stored it again, though the rescue had lost nothing.

**Cause:** A record from before a rescue was not trusted, so all rows were sent.

**Fix:** As for rows without a key, the load looks for the loaded rows. It goes on if all are there, and otherwise needs `--resend` or `--some-gone`.
The rescue may also lose the record, or put it back. So from level 2 on, each piece leaves a trace of its record in the partitions that take its rows, and the loader asks for those.
A partition that still knows of a deletion has also kept the earlier trace.

**Test:** `test_a_load_after_a_rescue_brings_no_erased_key_back` and `test_a_keyed_file_whose_record_was_lost_brings_no_erased_row_back`. `test_files_with_keys_may_overlap_after_a_rescue` guards the other side.

**Cost:** The first such load of a file reads the table's keys, which needs the right to read. Each file with keys leaves a note in each of its partitions for 30 days.
In a cluster that has had a rescue, a load with a new file sends one entry to every partition, and so needs them all.

**What failed:** Refusing each new file of which only some keys are stored was weighed. It would refuse overlapping exports for ever after one rescue.

**What is left:** A file whose record was lost is sent whole if it left no trace: it was last loaded over 30 days ago, at level 1, before a restore into another number of partitions, or by `load` with `replace`, `update` or `--resend`.
`test_a_lost_record_of_a_replacing_load_brings_no_erased_row_back` is expected to fail.
