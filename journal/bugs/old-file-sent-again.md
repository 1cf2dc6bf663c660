# An old file was sent again over newer ones

**Status:** Fixed

**Found by:** the follow tester

**How it showed:** Packing or renaming an old file brought its values back.

**Cause:** Any doubt made the follower start at the first row, and only 16 records of a first row were seen.

**Fix:** The unpacked text is compared with all such records. An older file that shares a key with a loaded one stops the follower.

**Test:** `test_old_files_are_known_under_other_names`, `test_a_late_file_stops_it_only_if_it_would_undo_a_newer_one`

**Cost:** A late file makes the follower read all newer ones. Those that have left the folder are not compared.
