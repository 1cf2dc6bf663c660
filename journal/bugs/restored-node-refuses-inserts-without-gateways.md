# After a restore, a restarted node refuses inserts while half of the nodes are down, though those are only gateways

**Status:** Fixed.

**Found by:** the tester of the fixes to restores and loads, at 8769dca. It is a regression of 7a0cb4e: d0bcc98 and 0.4.0 pass.

**How it showed:** Three data nodes and three gateways, restored, before `accept-time`. The gateways are down and a data node restarts. Every partition and the catalog have all their replicas, but that node answers each insert into a table with a retention with `503 time_unknown`. So does a restarted gateway while two gateways and one data node are down. With two gateways down the insert is stored.
operations.md says only "until a node that has just started has heard that time". After a restart of the data nodes alone it was still so at 200 s, with `/readyz` at 200, and `accept-time` ended it. By the code it lasts until the silent nodes are `dead` (5 min). Calls fail then anyway, as gateways hold the results.

**Cause:** `write()` in `row_endpoints.cc` needs `Cluster::clocks_us()`. `Liveness::judge_time` gives that only if more than half of all nodes that are not dead answer, and counts gateways.

**Fix:** While expiry is held, more than half of the data nodes are enough, if all clocks that answer are within 30 s of each other. The earliest then counts.
To go by the catalog's time would bring back [the lost insert](resent-insert-is-lost-in-a-stopped-standby.md), and a plain majority of the data nodes would let two wrong clocks of six overwrite live rows.

**Test:** `tests/test_restore_without_gateways.py`.

**Cost:** If half of the nodes are down and all others have the same wrong time, that time is believed, as it is in a cluster without gateways. It can outlast `accept-time` by a sweep, in which rows expire by the earlier of it and the operator's time.
