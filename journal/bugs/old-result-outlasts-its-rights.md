# Results from before level 4 stayed open to callers who had lost their rights

**Status:** Fixed

**Found by:** the author of [the fix for later results](result-outlasts-its-rights.md).

**How it showed:** `GET /v1/calls/ID` gave the rows of such a result until it expired.

**Cause:** It names no rights.

**Fix:** A principal that has never lost a right still has all that it needed. Any other needs `call` on each service that has the result's module, or for a query `read` on `*`. A restore keeps that a principal has lost a right.

**Test:** `tests/upgrades/test_old_results.py`.

**Cost:** For a day after the upgrade, a principal that once lost an unrelated right gets its queries' results only by their keys.

**What failed:** Nothing.
