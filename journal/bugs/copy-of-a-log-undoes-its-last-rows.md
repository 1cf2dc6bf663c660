# The copy of a truncated log undid that log's last rows

**Status:** Fixed in part in 0.9.0: the follower of a folder refuses a file that is older than loaded rows which it can no longer compare.

**Found by:** a tester, before the release.

**How it showed:** In a table with a key, a row was written and loaded between the copy and the truncation of `copytruncate`. The copy was then sent whole, and put the row's older values back.

**Cause:** The check for a late file reads the newer file's keys. After the truncation it found none, and took that for proof that none were shared.

**Test:** `test_the_copy_of_a_truncated_log_undoes_none_of_its_later_rows`.

**Cost:** A log with keys that is rotated to numbers now stops the follower too, at its second rotation.

**What is left:** A row that is written between the copy's last read and its last write is not newer than the copy. Nor is one of the same tick of the clock, if the follower reads the copy before the truncation. The manual says not to follow a log that is itself truncated.
