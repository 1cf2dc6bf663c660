# The console named times that a deleted archive could not restore

**Status:** Fixed.

**Found by:** the console tester.

**How it showed:** After the archive's folder was deleted, the page kept its range while `restore --check` failed.

**Cause:** The range is what the writer last knew.

**Fix:** While the archive has trouble, the page marks both times as unconfirmed.

**Test:** `test_the_times_of_a_deleted_archive_are_not_vouched_for`.

**Cost:** None.
