# A `load` that waited through a restore reported success and lacked rows

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** A cluster died during a load of 4,000,000 rows, and its restore, with `--keep-tokens`, took over the address. The load said "4000000 inserted". The table had 2,478,443, and a repeat stored nothing.

**Cause:** The load counted the old cluster's acknowledgements, and saved that position in the new one. Nothing in a request named the cluster.

**Fix:** A node names its cluster in `Tallyhost-Cluster`. Every command sends the first id that it hears back, and any other cluster refuses the request before it acts. A repeat of the command starts from what the new cluster has. Nodes of 0.7.0 neither name nor check the id.

**Test:** `test_a_load_skips_no_row_that_only_the_old_cluster_had` in `tests/backups/test_commands_across_a_restore.py`.

**Cost:** One header. Calls do not have it.
