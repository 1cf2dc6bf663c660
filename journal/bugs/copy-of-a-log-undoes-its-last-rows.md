# The copy of a truncated log undid that log's last rows

**Status:** Fixed in 0.9.0: the follower of a folder refuses a file that is the beginning of another and would undo its later rows, or that may precede loaded rows which it can no longer compare.

**Found by:** a tester, before the release.

**How it showed:** In a table with a key, a row was written and loaded between the copy and the truncation of `copytruncate`. The copy was then sent whole, and put the row's older values back.

**Cause:** The check for a late file reads the newer file's keys. After the truncation it found none, and took that for proof that none were shared.

**Test:** `test_the_copy_of_a_truncated_log_undoes_none_of_its_later_rows`, `test_the_copy_of_a_log_undoes_nothing_before_the_truncation` and `test_a_whole_copy_undoes_no_row_of_its_own_tick`.

**Cost:** A log with keys that is rotated to numbers now stops the follower too, at its second rotation. So does a new log that so far has only the very rows with which an earlier one began, if that went on to change them, until `--if-alike=other` is given.

**What failed:** The first fix went by times alone. But a row that is written between the copy's last read and its last write is older than the copy, and times are coarse.
