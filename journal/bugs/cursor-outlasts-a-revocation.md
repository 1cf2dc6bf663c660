# A cursor outlasted a revocation

**Status:** Fixed

**Found by:** the reviewer of known issues.

**How it showed:** `FETCH` gave rows after the token had been revoked.

**Cause:** Rows that a session kept were sent without asking the node.

**Fix:** Each later message that sends kept rows has the node check the token and the rights to the statement's tables. An `Execute` that arrives with its `Describe` is not checked twice.

**Test:** `tests/postgres/test_pg_statements.py`.

**Cost:** One turn of the main loop for each `FETCH`, and no message to another node.
