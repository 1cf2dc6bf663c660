# A large file cannot be deleted from a table without a key that holds many such files

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_file_deletions.py`. The rest of this page is from before that.

**Found by:** the connectors tester, at eff5589.

**How it showed:** On three nodes of one core, `table delete --rows` of a file with 9.7 million rows took 57 s alone, and 88 s in a table of 52 million rows. At 116 million it gave up, with nothing deleted. No row is lost or wrong.

**Cause:** The search for forks scans the rows of all files that have the same numbers, and must fit into one `write_deadline`. Each repeat starts anew.

**Fix:** None was tried. A repeat would have to go on where the last attempt stopped, under the deletion's hold.

**Test:** None. The tester's case takes five minutes and 5 GB, and passes on faster cores. A small one, with 400 files of 20,000 rows and three times the deadline that one file needs alone, did not show it.

**Cost:** None.
