# Large rankings over many windows, beside other large calls, take a node past its `memory`

**Status:** Fixed. What this page calls left was [fixed later](joins-of-windows-pass-memory.md).

**Found by:** a run of `tests/overload/test_mixed_load.py`, at 91e52552.

**How it showed:** At `TALLYHOST_MIXED_SCALE=6`, 21 clients ask three nodes for a minute, beside writes: rankings of 300,000 keys, twelve windows, 120,000 labels, and keys of 2 KB.
These are the highest peaks of each run, in MiB, on four busy cores.

| Code | `memory` of 512 | of 1,024 |
|---|---|---|
| As it was | 790, 779 | |
| With [small thread caches](thread-caches-keep-a-nodes-memory.md) | 570, 615 | 1,067, 1,045, 1,075 |
| And this fix | 561 | 985, 963, 993, 1,013 |

The runs of the last row shared their cores with one another, and the first three got about a quarter as many answers. So they prove less than the row above. All served again, with the same answers as before the load.

**Cause:** Heap profiles showed memory without a lease: an order's merged tallies, their written copy, the join of its windows, and the windows of a lone order that was refused room. Caches gave way only afterwards.

**Fix:** The written copy and the join take a lease that cannot be refused, before they allocate. Caches shrink first, and other work waits.
Large windows are also [joined as they end](windows-wait-for-their-own-memory.md). With three times the test's keys, on four cores, that took the three nodes' peaks from 513-546 MiB to 453-470, in one run each.
With its usual keys they stayed at 437-445.

**What is left:** Merged tallies have no lease, and a lone order still keeps windows that it cannot lease. A lease that can be refused would make such an order wait for itself. It should wait only for the work of others, which was not tried.
One call over twelve windows of 800,000 keys of 100 bytes peaks at 563 MiB, and one of a million keys at 663.
In one early run at 512 MiB, a call with twelve windows also got `budget` under load after its like had been answered. That was before a949e5b3, and has not been seen since.

The tester of the connections' fixes needed fewer keys: 16 windows, each with 16,000 keys of its own of 26 bytes, a sum, a minimum and a maximum, and the top 3 by a difference.
Four such calls at once took a node of 512 MiB to 996 MiB, against 967 at 192fa76c and 837 in 0.7.0, which answers 422. One call at a time peaked at 438.
By reading, a join has every key in every window, while `side_by_side` and `WindowRoom::reserve` lease by the size of the windows, which is over ten times less.
With keys of 36 bytes, joining early raised a lone call's peak (384 to 482, 412 to 498 and 547 to 629, one run each), and lowered that of four calls from 938 to 642. No test has this shape.

**What failed:** A lease that can be refused, of three times the merged tallies, for all scans but those of followed windows. With three times the keys, on 32 cores, peaks fell only from 555-609 MiB
to 518-572, in two runs each. It could also refuse a lone call that is answered today, so it was not kept.
`MemoryAccount::review` takes every lease for resident. So room that is reserved but still unused is given out again, whenever other memory has cut the share.

**Test:** `Memory.AStepThatCannotWaitDisplacesCachesAndHoldsUpOtherWork` covers the lease, but not its two uses. `test_nodes_stay_within_memory_with_three_times_the_keys` is still marked as expected to fail. It had reached 647 MiB, and passes on four cores since windows are joined early, but has not been measured on more.

**Cost:** Caches are evicted sooner beside partials of over 4 MiB. It has not been timed.
