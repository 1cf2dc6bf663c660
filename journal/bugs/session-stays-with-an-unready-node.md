# A session stayed with a node that was cut off or had handed over

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** Each query waited for its timeout, and the old primary took logins, so a client never reached the other hosts that it listed.

**Cause:** Nothing in a session looked at the node's readiness.

**Fix:** `pgwire::Readiness` watches `/readyz`. A login waits for it. After 10 s without it, or at once after a hand-over, all sessions end with `57P03`.

**Test:** `tests/postgres/test_pg_statements.py` for the cut, and `tests/archive/test_standby_upkeep.py` for the hand-over.

**Cost:** A node that drains or repairs a replica for over 10 s serves no session, though it could.
