# A top that needs a shuffle is never answered while a link between two hosts is cut

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** With one link of four nodes cut, summaries were answered, and a ranking of merchants that had only refunds ended with `504` on every retry.

**Cause:** The host that merges a slice fetches it from every other host, and had no other way than the direct link.

**Fix:** A fetch that fails is repeated through the coordinator, which has heard from every source. Fetches from that host then go that way for a minute, or until one of them fails.

**Test:** `tests/calls/test_shuffle_beside_a_cut_link.py`.

**Cost:** During a cut, one shuffle a minute on each of the two hosts can lose half of its time, and the coordinator carries their slices. Not measured. Nodes have one new kind of message.
