# A parameter for a local time moved with the client

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** In UTC the node asked for `timestamptz` even after `::timestamp`, so asyncpg in Paris sent 09:30 for 10:30.

**Cause:** In UTC, terms had one type for instants and local times.

**Fix:** They are two types in every statement. See [types of statements](../types-of-statements.md).

**Test:** `tests/postgres/statements/parameters.test`.

**Cost:** A `timestamp` now ignores a written offset in UTC too, as PostgreSQL and DuckDB do. Stored sums of statements that compute local times are made anew.
