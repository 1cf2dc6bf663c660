# A folder's name in Latin-1 made Prometheus drop all of a node's metrics

**Status:** Fixed.

**Found by:** the tester of services, at 13bb2623.

**How it showed:** Prometheus marked the node `down` with "invalid UTF-8 label value".

**Cause:** The label `source` had the name as it is.

**Fix:** In any line of `/metrics` that is not UTF-8, bytes above 127 are written as `%E9`. That covers all labels, and keeps such names apart.

**Test:** `test_a_folders_name_in_latin_1_leaves_the_metrics_valid`.

**Cost:** One validation for each scrape.

**What failed:** Nothing.
