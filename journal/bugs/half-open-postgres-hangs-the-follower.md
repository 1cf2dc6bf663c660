# A half-open connection to PostgreSQL hangs the follower

**Status:** Fixed

**Found by:** the connectors tester.

**How it showed:** A relay lost its side to PostgreSQL and kept the follower's open. After 150 s the follower had neither tried again nor printed anything.

**Cause:** Only the kernel's timeouts ended a wait, and the relay acknowledged every packet.

**Fix:** After each 10 s of silence, a wait looks up its process in `pg_stat_activity` over a new connection. It gives up if that has gone, or has waited for its client at three looks in a row.
A process that works or waits for a lock is given any time. So is one that cannot be asked about, as a new session could not begin either.

**Test:** `tests/follow/test_postgres_relays.py`.

**Cost:** One short connection every 10 s of a long wait.

**What failed:** A plain limit on silence was rejected unbuilt: a new slot, a lock and the decoding of a large transaction are all silent.
