# A table without a key keeps one of five equal sales that have keys of their own

**Status:** Fixed

**Found by:** the `known` tester, at b4b186c

**How it showed:** Five bodies under five keys gave one row.

**Cause:** The digest ignored the write's key.

**Fix:** A keyed body is numbered from a SHA-256 of its principal, key and request, whatever its values.

**Test:** `tests/loading/test_sources.py`, `test_a_bodys_source_is_its_key_or_else_its_content`

**Cost:** The same rows under a new key are now added. `?source=` brings back numbering by content.
