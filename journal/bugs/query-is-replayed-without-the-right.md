# A keyed query is replayed after the right to read was taken away

**Status:** Fixed

**Found by:** the guards tester, at 3032c238.

**How it showed:** It got its stored answer.

**Cause:** The right is checked only when the query is planned.

**Fix:** Before the node that took the request passes a replay on, it parses the statement and checks the present right to its table. The refusal does not name the result's id. A principal can still read its own results by their ids, as it can those of services.

**Test:** `tests/access/test_replayed_queries.py`.

**Cost:** A caller without `read` on `*` pays one copy of a keyed query's body, and one parse for each replay.
