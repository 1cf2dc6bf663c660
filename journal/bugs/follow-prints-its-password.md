# `follow` printed the password of a malformed URL

**Status:** Fixed.

**Found by:** the guards tester.

**How it showed:** A stray `%` put it on standard error.

**Cause:** libpq quotes what it cannot parse.

**Fix:** Such a URL gets a message of our own, as does one with a bare `@` or `/` in its password.

**Test:** `test_a_malformed_url_is_not_printed` in `tests/follow/test_postgres_server.py`.

**Cost:** An `@` in a database's name must be written as `%40`.
