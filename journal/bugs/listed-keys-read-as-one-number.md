# `--key 101,102,103` deletes account 101102103

**Status:** Fixed

**Found by:** the `storage` tester, at b4b186c

**How it showed:** None of the three was deleted, and another was.

**Cause:** A key was read with the number formats of files.

**Fix:** An integer key takes plain digits only.

**Test:** `tests/loading/test_misreadings.py`, `test_a_list_of_keys_is_not_one_number`

**Cost:** None.
