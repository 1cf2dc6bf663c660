# An idle connection stopped being counted before its client was told

**Status:** Fixed.

**Found by:** a full run of the tests, at 18b653ae.

**How it showed:** `Http.TheClientNamesItsFailuresAndReplacesAClosedConnection` failed once on a busy machine: `http_connections` was 0, and the client's next request got no answer.

**Cause:** By the code, the seat was freed at once and the socket closed only at the end of the turn. In between, the client reused the connection.

**Fix:** The socket's writing side is closed before the seat is freed.

**Test:** That one, which meets the race only rarely.

**Cost:** None.
