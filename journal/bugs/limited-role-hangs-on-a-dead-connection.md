# A dead connection hangs the follower of a limited role

**Status:** Fixed

**Found by:** the tester of the connections' fixes.

**How it showed:** Behind a relay that had lost or muted the stream, a follower was silent for 100 s if its role had `CONNECTION LIMIT 1` or a default role.

**Cause:** The follower's own watch held the only connection, so it could not ask about the silent one. And `pg_stat_activity` hides the wait from a default role.

**Fix:** The question falls back on a connection for replication, and is asked as the role that logged in.

**Test:** `test_a_limited_role_replaces_its_connection_too`.

**Cost:** If the server takes neither kind of connection, the follower still waits until it does.
