# After a restore, a restarted node refuses inserts while half of the nodes are down, though those are only gateways

**Status:** Fixed in 0.7.0: [a backup is one cut, and an archive replaces sending again](../archive.md). The rest of this page is about 0.6.0.

**Found by:** the tester of the fixes to restores and loads, at 8769dca. It is a regression of 7a0cb4e: d0bcc98 and 0.4.0 pass.

**How it showed:** Three data nodes and three gateways, restored, before `accept-time`. The gateways are down and a data node restarts. Every partition and the catalog have all their replicas, but that node answers each insert into a table with a retention with `503 time_unknown`. So does a restarted gateway while two gateways and one data node are down. With two gateways down the insert is stored.
operations.md says only "until a node that has just started has heard that time". After a restart of the data nodes alone it was still so at 200 s, with `/readyz` at 200, and `accept-time` ended it. By the code it lasts until the silent nodes are `dead` (5 min). Calls fail then anyway, as gateways hold the results.

**Cause:** `write()` in `row_endpoints.cc` needs `Cluster::clocks_us()`. `Liveness::judge_time` gives that only if more than half of all nodes that are not dead answer, and counts gateways.

**Fix:** None is in the code. To go by the catalog's time meanwhile would bring back [the lost insert](resent-insert-is-lost-in-a-stopped-standby.md), which is worse than a refusal.

**What failed:** 4e873f1 took the majority among the data nodes, if all clocks of a sweep agreed. That let [two wrong clocks of six overwrite rows](two-wrong-clocks-of-six.md), and was undone.

**Test:** `tests/test_restore_without_gateways.py`, whose case with three gateways down is expected to fail.

**Cost:** None.
