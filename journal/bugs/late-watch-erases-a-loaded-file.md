# A late repeat of the watch lets a truncation erase a new source's rows

**Status:** Fixed in 0.9.0 by [copying anew on doubt](../postgres-copies.md): a mirror has one writer, and nothing empties a table in place. `test_a_late_repeat_of_the_watch_erases_no_loaded_file` in `tests/follow/test_postgres_copies.py` checks that.

**Found by:** reading, and then shown by its test.

**How it showed:** A file is loaded between a follower's listing of the sources and its clear. A delayed copy of the same process's watch
request arrives after the load and before the clear. The file's rows are erased silently.

**Cause:** The watch is only the feed's id, so the copy begins it anew. Copies from earlier processes are fenced by their generation.

**Fix:** None has been tried, for lack of time. Each watch needs an ascending number in the entry and the manifest, so that a partition ignores
one that it has seen. Another listing would only narrow the gap.

**Test:** `test_a_late_repeat_of_the_watch_erases_no_loaded_file` in `tests/follow/test_other_writers.py` is expected to fail.
