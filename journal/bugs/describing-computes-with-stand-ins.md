# Describing computed with stand-ins

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** `($1 || ' days')::interval` was refused for a value that nobody had sent.

**Cause:** The planner folded and checked made-up constants.

**Fix:** What is computed from a stand-in is a stand-in, and is not evaluated.

**Test:** `tests/postgres/statements/parameters.test`.

**Cost:** None.
