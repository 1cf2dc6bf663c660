# One byte without a form in UTF-8 stopped a follower for good

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** Each start gave PostgreSQL's conversion error, despite `--rejects`.

**Cause:** The server converted the whole log.

**Fix:** `PgEncoding` takes the database's own bytes, and converts only the followed values.

**Test:** `test_a_byte_without_a_form_is_one_bad_record` in `tests/follow/test_postgres_server.py`.

**Cost:** In such a database, a connection and one query for each distinct character.
