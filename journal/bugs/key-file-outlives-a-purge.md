# A key file whose removal failed once kept deleted rows through every purge

**Status:** Fixed.

**Found by:** the storage fix tester. b4b186c has it too.

**How it showed:** After one `EMFILE`, two purges succeeded while a key file still held the deleted rows.

**Cause:** The failure was logged, and the file forgotten.

**Fix:** The node remembers such files. A purge removes them, and fails if it cannot.

**Test:** `test_a_purge_or_a_scrub_removes_a_key_file_that_could_not_be_removed_before`.

**Cost:** None.
