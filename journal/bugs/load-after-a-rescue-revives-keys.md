# After a rescue, a repeated load brings deleted rows with keys back

**Status:** Fixed in part.

**Found by:** a tester of rescues.

**How it showed:** A row was deleted and purged. After `declare-lost`, the same `load` stored it again, though the rescue had lost nothing.

**Cause:** A record from before a rescue was not trusted, so all rows were sent.

**Fix:** As for rows without a key, the load looks for the loaded rows. It goes on if all are there, and otherwise needs `--resend` or `--some-gone`.

**Test:** `test_a_load_after_a_rescue_brings_no_erased_key_back`.

**Cost:** The first such load of a file reads the table's keys, which needs the right to read.

**What is left:** A file whose record was lost is still sent whole. No fix has been tried. `test_a_keyed_file_whose_record_was_lost_brings_no_erased_row_back` is expected to fail.
