# `load` refused folders whose order decides nothing

**Status:** Fixed before any release had it.

**Found by:** the tester of the fixes of followers.

**How it showed:** A folder whose last file wins in either order, or whose files update different columns, needed `--order`. Release 0.9.0 took both.

**Cause:** The [check of a folder's order](load-of-a-folder-goes-by-names.md) refused any key with other values in two files whose places differ, without asking which row wins.

**Fix:** That now only raises a doubt. For such keys it reads the later files too, and compares the winners of the two orders: whole rows under `replace`, and each given column under `update`.

**Test:** `test_a_folder_is_refused_only_if_the_orders_give_other_rows`.

**Cost:** One more reading of a folder that has such a key, with 16 bytes for each of that key's rows, or under `update` for each of their cells.

**What failed:** On paper, to compare all cells in the first reading. Every wide folder would pay for that in `TMPDIR`.
