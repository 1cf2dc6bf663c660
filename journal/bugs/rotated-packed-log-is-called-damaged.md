# A rotation of packed logs stops a follower with "the compressed file is damaged"

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** In a table with a key, `e.csv.1.gz` was renamed and replaced between its check and its plan. The follower stopped, though both files were sound.

**Cause:** `text_starts` opens the path again, and unpacked the longer new file up to the old size. That failed before its checksum could show that the name had been taken.

**Fix:** As in the other readings after a check, a refusal of the text means that the file has changed, and the follower looks again.

**Test:** `test_a_packed_log_may_be_rotated_between_its_check_and_its_plan`.

**Cost:** None.
