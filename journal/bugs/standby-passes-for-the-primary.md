# A standby tells PostgreSQL's clients that it is a primary

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** With `target_session_attrs=primary`, a session stayed on the standby and missed 10 of 10 writes.

**Cause:** `in_hot_standby` and `pg_is_in_recovery()` were constants.

**Fix:** The log-in gives the session its cluster's role.

**Test:** `test_a_standby_lists_sources_and_tells_a_driver_what_it_is` in `test_standby_upkeep.py`.

**Cost:** A session that outlasts a promotion still calls itself a standby's.

**What failed:** Nothing.
