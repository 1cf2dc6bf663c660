# A keyed query is replayed after the right to read was taken away

**Status:** Open.

**Found by:** the guards tester, at 3032c238.

**How it showed:** It got its stored answer.

**Cause:** The right is checked only when the query is planned.

**Fix:** None has been tried.

**Test:** None in the repository yet.
