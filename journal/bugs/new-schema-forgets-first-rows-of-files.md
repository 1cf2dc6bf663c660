# After a new schema, a loaded file was stored again under another name

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** The same rows came as NDJSON, or as a shorter copy, and the guard for equal first rows let them in.

**Cause:** A new schema drops a record's hashes, and the refill made that of the first row anew only for pipes.

**Fix:** It does so for files too.

**Test:** `test_a_loaded_file_is_still_known_in_another_format`.

**Cost:** Such a refill of a table without a key reads its files once more. A file whose first row was deleted gets no hash until it is loaded again.
