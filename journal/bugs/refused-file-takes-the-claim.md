# A grown file that was refused for a conflict took the claim of the stored one

**Status:** Fixed in part.

**Found by:** the loading fix tester.

**How it showed:** A file was loaded and one row updated. The grown file got `409 row_conflict`, and the stored file could then be neither deleted nor grown otherwise. No release had this bug.

**Cause:** The claim moved with the first row, before any partition had met the conflict.

**Fix:** The check already has the hashes of the stored rows. If one differs, a growing body under `on_conflict=reject` is refused before it claims or stores anything.

**What is left:** A conflict in a later piece, or with an update that races the load, comes after the claim has moved, like any other end of a load that is cut short.
The claim cannot move back, since the node cannot tell whether another load of that file is storing its new rows.

**Test:** `test_a_grown_file_that_conflicts_leaves_the_claim`. `test_a_grown_file_that_conflicts_in_a_later_piece_leaves_the_claim` is expected to fail.

**Cost:** Such a refusal names one row by its number, and the other partitions no longer store their share.
