# `--if-changed=edited` undoes updates of other rows

**Status:** Open

**Found by:** the clients tester

**Test:** `test_an_edit_undoes_no_update`, which is expected to fail
