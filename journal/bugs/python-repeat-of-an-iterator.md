# Repeating a Python insert under the key of its `Unknown` stores nothing

**Status:** Fixed

**Found by:** the `loading` tester, at b4b186c

**How it showed:** The rows were an iterator, so the repeat sent an empty body and returned `Written(0, 0)`.

**Cause:** The first attempt used the iterator up.

**Fix:** `Unknown.rows` has the rows. An empty iterator under the key of a failed write that used one up is refused, and so is another body under a key whose outcome this
client left open.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_python_repeats_no_write_without_its_rows`

**Cost:** None.
