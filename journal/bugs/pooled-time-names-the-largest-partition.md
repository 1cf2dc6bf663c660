# The console and `Server-Timing` named the largest partition as the busiest

**Status:** Fixed.

**Found by:** the console tester.

**How it showed:** A partition without a matching row came first, at ten times its share, once a host served calls from its copy of recent rows.

**Cause:** Work that visits no partition was shared out by size, and shown as if it had been measured.

**Fix:** It counts for the node alone, as `pooled_us`, and names no `slowest`. Placement still goes by the shares. A reading of sums no longer charges its set-up to its first partitions, and the console says that rows *matched*. It also takes the monitoring token, and does not say "All is well" beside a follower that is behind.

**Test:** `test_work_on_all_partitions_at_once_counts_for_the_node_alone`, `test_the_monitoring_token_shows_the_state_of_a_healthy_cluster`.

**Cost:** A field of a node's report. `Server-Timing` may lack `slowest`. A scan's first partition still bears the start of its worker, which is measured.
