# A result was typed by the values of stand-ins

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** A total of over 2^31 in a subquery got `0A000` for good from asyncpg and cursors.

**Cause:** An integer was typed by the bits of its value, and stand-ins were small.

**Fix:** A stand-in has the bits of its type, and a session's answer takes the types of its description.

**Test:** `tests/postgres/statements/parameters.test`.

**Cost:** A session's statement with parameters or subqueries, and exact columns, is planned once more.
