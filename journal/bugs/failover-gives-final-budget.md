# A failover or an absent node turned a call that fits its caps into a final `422`

**Status:** Fixed.

**Found by:** the `calls` tester and the core tester, at b4b186c.

**How it showed:** In three ways: `call_bytes` during a failover, `keys` for as long as a node was away, and `cpu_ms` on a new leader.

**Cause:** Partitions that were asked for again came in further replies, each with nearly the same keys. A host that stood in for another merged more partitions than
planned. A new leader's reading of cold blocks was charged to the function.

**Fix:** A plan that passes a cap after a retry starts again whole. If a host's own merge passes one while any leader is a stand-in, the plan starts again with an order
for each planned share; if those replies are then too many bytes, the refusal is `503`. An order that passes `cpu_ms` on cold blocks reads them first and runs once more.

**Test:** `test_partitions_that_are_asked_for_again_do_not_put_a_call_over_its_cap` and `test_a_top_that_fits_three_hosts_is_answered_by_two`. The cold leader is `tests/calls/test_cold_leader.py`.

**Cost:** A call that really passes a cap may run once or twice more before its refusal. If one partition's blocks do not fit the row cache, reading them still counts.
