# An old file was sent again over newer ones

**Status:** Fixed

**Found by:** the follow tester

**How it showed:** Packing or renaming an old file brought its values back.

**Cause:** Any doubt made the follower start at the first row, and only 16 records of a first row were seen.

**Fix:** The unpacked text is compared with all such records. An older file that shares a key with a loaded one stops the follower.

**Test:** `test_old_files_are_known_under_other_names`, `test_a_late_file_stops_it_only_if_it_would_undo_a_newer_one`, `test_the_late_tail_of_an_older_file_undoes_no_newer_one`, `test_a_newer_file_is_known_after_a_rename_and_growth`

**Cost:** A late file makes the follower read all newer ones. Those that have left the folder are not compared.
Two logs that are written side by side stop the follower if they change one key at about the same moment.

**What failed:** The first check looked only at files that were sent from their first row, and found the newer ones by their names. The review tester got an older file past it
as the new tail of a loaded file, and beside a newer file that had been renamed and had grown while no follower ran. Each newer file is now planned as it would be loaded.
