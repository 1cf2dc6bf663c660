# A refill that added a key sent files with folder values again

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of loads.

**How it showed:** The next scheduled load brought an erased row back.

**Cause:** Only a record of rows with keys has a hash of its folders' values, and its lack counted as other values.

**Fix:** The record gains that hash when its file is first read under the new schema.

**Test:** `test_a_new_key_sends_no_file_with_folder_values_again`.

**Cost:** None.
