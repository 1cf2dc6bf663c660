# A moved file is stored again under other options

**Status:** Open

**Found by:** the known-bugs tester

**Test:** `test_a_moved_file_is_not_doubled_by_other_options`, which is expected to fail
