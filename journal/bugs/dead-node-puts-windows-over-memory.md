# Once a node is dead, a call with many windows gets `422`

**Status:** Fixed.

**Found by:** the services tester, at 192fa76c.

**How it showed:** Four nodes of 512 MiB answered a top 3 over 16 windows of 330,000 long keys. So did three, while the fourth was absent. Once it was dead, they gave `422 budget`.

**Cause:** Inherited partitions go in orders of their own only while their node is absent. The windows of the larger orders passed a node's share of memory, and that refusal does not start the plan again in smaller shares.

**Fix:** Windows are [joined as they end](windows-wait-for-their-own-memory.md). That call is now answered throughout, with a peak of 269 MiB.

A call with several times the keys can still fit only while all nodes are there. A host that leads more than its own partitions, or knows of a node that is away, now answers it with `503 no_memory`.
Smaller shares would not help: they run on the same host, which keeps all their tallies.

**Test:** `test_windows_need_room_for_their_common_keys_only_once` and `test_a_call_that_fits_all_nodes_is_not_refused_for_good_by_fewer`.

**Cost:** That of the early joins.
