# Descriptions of prepared statements filled a node

**Status:** Fixed

**Found by:** the tester of limits.

**How it showed:** 200 sessions with 256 described statements over 251 columns took a node past its memory.

**Cause:** Only a statement's text was counted.

**Fix:** The fields of statements and of kept rows, and a portal's settings, count too.

**Test:** `tests/postgres/test_pg_statements.py`.

**Cost:** Such a pool now gets `53200`.
