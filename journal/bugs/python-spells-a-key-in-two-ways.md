# The Python client neither found nor deleted a key that it had stored

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** For a member of a string enum or a `datetime` as the key of a string column, `rows` gave no rows and `delete_key` deleted none.

**Cause:** A key in a query went through `str`, and one in a row through JSON.

**Fix:** Both go through JSON. `None` is refused.

**Test:** `tests/clients/test_python_keys_in_queries.py`.

**Cost:** None.
