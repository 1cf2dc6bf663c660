# A write to all partitions is refused beside a cut link, and refusals come late

**Status:** Open, and not tried.

**Found by:** the tester that [checked its record against the promises](../promise-check-0.10-again.md).

**How it showed:** Over 60 nodes ran with TLS on one machine, at a load of 45 to 210. Beside one link that dropped packets, the first write to nearly all partitions through one of its ends missed its 2 s in 5 of 18 checks, and in none of 12 without a cut.
In one run, 6 of 2,517 timed requests were refused up to 1.3 s after their deadline.

**Cause:** Unknown. The tester suspects first TLS connections on starved cores, since a first sweep without any fault took 32 s against 7-10 s later. That does not explain why only the cut failed.

**Test:** None. On seven nodes both promises held in later runs, as they do in the fault run's `detour` and `errors`.

**Next:** Repeat it on many nodes on a quiet machine.
