# A load after an interrupted deletion stored nothing

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** In a table with a key, it said "400000 already there" while 194,125 rows were stored.

**Cause:** `load` had begun to trust the record's position, which `table delete --rows` left until its end.

**Fix:** The deletion first sets the position to zero, under a new generation.

**Test:** `test_a_load_stores_what_a_cut_deletion_took`

**Cost:** One more request for each such deletion.
