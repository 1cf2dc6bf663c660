# Rows with a short text in neighbouring columns can get one `_digest`

**Status:** Fixed in part

**Found by:** the `outside` tester, at b4b186c

**How it showed:** `400,,50,1` and `,403,50,1` collide. The second gets `409`, and deleting it removes the first.

**Cause:** XXH3 of up to three bytes takes a neighbouring seed for a neighbouring input.

**Fix:** Stored digests must not change, so the two still collide. But the check of sources now compares a second hash of each stored row
that it finds. Where only that differs, the deletion or the load is refused whole, under any `on_conflict`, and told to give a `source`.
It cannot see that once the stored row has been updated, or if the two are loaded at the same moment.

**Test:** `tests/test_sources.py`, `test_a_row_with_anothers_digest_neither_deletes_nor_replaces_it`.
`test_rows_with_short_texts_in_neighbouring_columns_get_two_digests` is expected to fail.

**Cost:** The check hashes each row again, and reads all columns of the stored rows under its keys. Not measured.
