# A statement got `503` for memory that it held itself

**Status:** Fixed

**Found by:** spoiled random statements, on a node of 512 MiB.

**How it showed:** An idle node answered a large subquery with `503 no_memory`, however often it was repeated.

**Cause:** The rows that a statement kept between its rounds were leased by the round, again by the next step's work, and again by the next round. No holder tied those together, so they counted as other work.

**Fix:** Each byte has one lease, and all leases of a statement have one holder. What can never fit gets `422 memory`.

**Test:** `test_a_statement_does_not_wait_for_the_memory_that_it_holds_itself`.

**Cost:** None.
