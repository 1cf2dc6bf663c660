# A new schema without the folders' column sent every file again

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** After a refill had left out the column that came from `day=3/`, the scheduled load brought an erased row back.

**Cause:** The record had a hash of its folders' values, and the file no longer had one. That was excused only after a dropped column, of which a new schema leaves no trace.

**Fix:** The first reading under a new schema removes that hash if the folders give no column.

**Test:** `test_no_file_is_sent_again_for_the_lost_column_of_its_folder`.

**Cost:** None.
