# A correction in a gained column is dropped

**Status:** Open

**Found by:** the clients tester

**Test:** `test_an_edit_of_a_gained_column_is_not_dropped`, which is expected to fail
