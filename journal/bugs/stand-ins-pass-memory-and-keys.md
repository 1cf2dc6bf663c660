# A call that fits `memory_bytes` or `keys` got a final `422` while a node was away

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** A `combine` top passed `memory_bytes` as soon as one of four nodes was dead. Another passed `keys` once that node's replicas had been made again.

**Cause:** One instance takes partition after partition, so a stand-in's holds more. And the regrouping for `keys` went by the preferred leaders, which the repair makes of the stand-ins.

**Fix:** An order that passes `memory_bytes` where an instance may have taken several partitions runs again plainly. If a host's merge passes a cap while any data node is absent, dead or draining, or a node is to lead more than an even share, the plan starts again with orders of half a healthy share each.

**Test:** `tests/calls/test_caps_while_away.py`.

**What failed:** At first only the states of nodes counted. The calls fix tester found that a node which returns is active seconds before it gets partitions, and calls were refused meanwhile.

**Cost:** A call that really passes either cap runs once more before its refusal. A cluster that has removed a node has larger shares for good, and there `keys` can still be passed.
