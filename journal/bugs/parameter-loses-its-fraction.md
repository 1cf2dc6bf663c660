# A parameter lost its fraction

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** asyncpg sent 9 for 9.5 beside `date_part`, `qty::numeric` or a `decimal(12,0)`.

**Cause:** Any exact value of scale 0 counted as an integer, and the use that was planned first won.

**Fix:** The first use in the text wins, and an integer is asked for only beside what PostgreSQL types as one. A cast names the type.

**Test:** `tests/postgres/statements/parameters.test`.

**Cost:** A description binds its statement twice.
