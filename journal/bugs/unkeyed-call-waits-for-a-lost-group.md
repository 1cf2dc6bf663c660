# A call without a key waits for a lost result group, although others serve

**Status:** Open. Not tried.

**Found by:** the core tester, at 13bb2623.

**How it showed:** With two of six gateways down, a quarter of the queries through a host got `503 no_leader` at their deadlines.

**Cause:** `Calls::group_for` draws a group once, among all.

**Fix:** None. A call that moves to another group must keep its [bound on lost nodes](call-ends-its-coordinators-in-turn.md), and must not count leaders that were dead before it came.

**Test:** `test_a_call_without_a_key_passes_over_a_lost_result_group` is expected to fail.

**Cost:** None.

**What failed:** Nothing.
