# A call without a key waited for a lost result group, although others served

**Status:** Fixed.

**Found by:** the core tester, at 13bb2623.

**How it showed:** With two of six gateways down, a quarter of the queries through a host got `503 no_leader` at their deadlines.

**Cause:** The group was drawn once, among all.

**Fix:** It is drawn among those whose leader has answered this node since their connection last broke, and is not silent now (`LiveLeaders`). The others are probed.
Groups come last if the connections to half of their replicas have just broken, as their leader may not know yet.
A call whose only try was turned away draws again. One that reached a leader stays with its group, so a call that is under way when its group is lost still fails.

**Test:** `test_a_call_without_a_key_passes_over_a_lost_result_group`.

**Cost:** The first such call at a node that leads no result group waits for a probe, about 10 ms. So may one that finds every leader with a slow call.

**What failed:** A live leader alone was not enough: the test met one whose followers had just died. Probing the leader of every slow call added to an overload. Moving a call whose connection broke was weighed. Its door cannot tell whether it was published, and it could [store two results](unkeyed-call-runs-again.md).
