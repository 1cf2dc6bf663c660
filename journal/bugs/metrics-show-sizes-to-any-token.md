# Any token sees sizes and loads in the metrics

**Status:** Fixed in 0.10.0.

**Found by:** a review of the known issues.

**How it showed:** A token without rights saw the bytes of caches, logs and sums, and the seconds of scans, which `/v1/cluster` hides from it.

**Cause:** Only series that end in `_rows_total` were left out, so each new series was shown.

**Fix:** Such a token gets a fixed list: the cluster's state, and what the alert rules need. The monitoring token keeps all but the counts of rows.

**Test:** `test_only_readers_and_the_monitoring_token_see_sizes_and_loads_in_the_metrics`.

**Cost:** A dashboard with a principal's token needs `read` on `*`.
