# Rows with a short text in neighbouring columns can get one `_digest`

**Status** Open

**Found by** the `outside` tester, at b4b186c

**How it showed** `400,,50,1` and `,403,50,1` collide. The second gets `409`, and deleting it removes the first.

**Cause** XXH3 of up to three bytes takes a neighbouring seed for a neighbouring input.

**Fix** None was tried for rows that are numbered by content, since stored digests must not change and a table has no mark of its release.
Keyed bodies and named sources are not affected between each other.

**Test** `tests/test_sources.py`, `test_rows_with_short_texts_in_neighbouring_columns_get_two_digests`, expected to fail

**Cost** None.
