# A new file under an old name lost its first rows

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** After `till.csv` was renamed, a new one that began with its only row counted as growth.

**Cause:** Only names and rows were compared.

**Fix:** The record keeps the inode. A grown file with another is refused while that one lies beside it with the loaded bytes.

**Test:** `test_a_new_file_is_no_growth_while_the_old_one_lies_beside_it`.

**Cost:** An exporter that keeps its last output beside the next must now move it away.

**What is left:** If the old file has gone, the bytes are those of growth.
