# A deletion by content that races the load of the grown file takes that file's first rows

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** `a,b` was stored. Its deletion and the insert of `a,b,c` came at once, both got `200`, and in 5 of 150 races only `c` was left. 0.3.0 does the same.

**Cause:** The deletion is judged by the claim that it read, and is applied whatever the claim is by then.

**Fix:** The deletion takes a hold on the first row in the entry that reads the claim, and ends it when every partition has answered. A write that would make or move a claim on a held row gets
`503 being_deleted`. The hold of a dead node ends by the write clock, after its shares have lapsed. A deletion that meets another file's claim now sends no row at all: before, it sent those that it had
not found, which that file could be storing just then.

**What is left:** A deletion and a load of the very same file at once still apply row by row, as they do in a table with a key.

**Test:** `test_a_deletion_that_races_the_grown_file_leaves_its_first_rows`; `tests/test_deletions_that_race.py`; `SourceHolds.*`.

**Cost:** One more commit for a deletion by content, and two if it finds no row. After one that failed halfway and is not repeated under its key, that file cannot grow for about two minutes. `AskSource` has a new field. Not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
