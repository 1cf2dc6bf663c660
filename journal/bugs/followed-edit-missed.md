# A follower missed an edit of a growing file

**Status:** Fixed

**Found by:** the known-bugs tester

**How it showed:** The old value stayed.

**Cause:** Only the last block before the new rows was compared.

**Fix:** All loaded bytes are hashed again after a file has grown.

**Test:** `test_an_edit_of_a_growing_file_is_noticed`

**Cost:** Up to a twentieth of the time for each growing file.
