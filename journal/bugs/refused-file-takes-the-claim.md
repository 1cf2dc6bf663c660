# A grown file that was refused for a conflict took the claim of the stored one

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** A file was loaded and one row updated. The grown file got `409 row_conflict`, and the stored file could then be neither deleted nor grown otherwise. No release had this bug.

**Cause:** The claim moved with the first row, before any partition had met the conflict.

**Fix:** The check already has the hashes of the stored rows. If one differs, a growing body under `on_conflict=reject` is refused before it claims or stores anything. If a first piece ends in stored rows,
the node has `load` show it the later ones with `look=checks` before the claim moves.

**What is left:** A conflict with an update that races the load comes after the claim has moved, like any other end of a load that is cut short.

**Test:** `test_a_grown_file_that_conflicts_leaves_the_claim` and `test_a_grown_file_that_conflicts_in_a_later_piece_leaves_the_claim`.

**Cost:** Such a refusal names one row by its number. The stored pieces of a grown file are sent twice.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
