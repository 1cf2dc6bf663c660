# A refill of a followed folder puts older values over newer ones

**Status:** Fixed in 0.10.0.

**Found by:** the tester of connectors.

**How it showed:** With `batch-9` and `batch-10`, the value of the first stayed.

**Cause:** `load` sorts by name, and the follower by time.

**Fix:** `load` of a folder that the table follows takes the files by time, where the later row wins. Without a follower's record, nothing says which order is meant. So it compares the files whose places differ between the two, and stores nothing if some key has other values in them, until it gets `--order=names` or `--order=times`.

**Test:** `test_a_refill_takes_a_followed_folder_oldest_first`, `test_a_load_of_its_folder_keeps_the_newer_value`, `test_a_folder_needs_no_order_where_none_decides`.

**Cost:** Under `replace` and `update`, in a table with a key and no versions, those files are read once more. That takes 16 bytes a row, in `TMPDIR` beyond 8 million rows. Two files of 9 million short rows together were checked and refused in 4 s. A copied folder whose files change the same keys may need `--order=names`.

**What failed:** To refuse whenever the two orders differ would stop loads of all copied folders. To go by times would silently misorder them, and to sort names by their numbers helps only such names.
