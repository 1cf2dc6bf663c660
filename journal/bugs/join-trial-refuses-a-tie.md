# The trial took a tie between two tables for a wrong join

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** A stage that finds the row with the least value in two tables got `wrong_join` on every call. No release had this.

**Cause:** Made-up rows of both tables hold the value 0. In one partition the first loop won the tie, and apart the lower id did.

**Fix:** The rows are dealt again with each table first, and only a difference in every deal counts.

**Test:** The cases `least_of_*` in `tests/sdk/test_unseen_slips.py`.

**Cost:** More runs, only where the first deal shows a difference. Tables that are read by unlike lists of columns get unlike rows, so a tie may still show in every deal.
