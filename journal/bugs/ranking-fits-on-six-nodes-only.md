# Under lowered caps, a ranking fits on six nodes and not on one

**Status:** Open.

**Found by:** the reviewer of the rankings' and results' fixes.

**How it showed:** Of 350 queries, 10 got a final `422` only on one node under a `call_bytes` of 12 KiB, and 4 under a `partial_bytes` of 56 KiB.

**Cause:** The caps apply to a host's merge of all its partitions, and only a relay asks a host for a shorter first reply.

**Fix:** None has been tried.

**Test:** `test_a_ranking_fits_on_any_number_of_nodes[1]`, expected to fail.
