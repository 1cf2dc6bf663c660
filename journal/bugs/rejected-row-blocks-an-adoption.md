# After a rescue, a file with a rejected row cannot be adopted

**Status:** Open.

**Found by:** a review of the known issues.

**How it showed:** `source adopt`, `load --resend` and `load --replace` all stop at the row that the follower had set aside.

**Cause:** Only a follower leaves bad rows out.

**Fix:** Not tried. Those commands would need `--rejects` too.

**Test:** `test_a_file_with_a_rejected_row_can_be_adopted`, expected to fail.
