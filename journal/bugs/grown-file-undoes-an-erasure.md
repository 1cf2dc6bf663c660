# A grown file brings an erased row back into a table with a key

**Status:** Open

**Found by:** the known-bugs tester

**Test:** `test_a_grown_file_brings_no_erased_row_back`, which is expected to fail
