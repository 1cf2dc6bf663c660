# A rescue gives a removed admin its rights back

**Status:** Open.

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** Its token read rows after `declare-lost`.

**Cause:** The rescued catalog keeps the tokens of its old copy.

**Fix:** None has been tried.

**Test:** `tests/access/test_revocations_that_a_node_missed.py`.
