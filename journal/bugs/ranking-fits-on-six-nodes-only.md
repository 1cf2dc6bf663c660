# Under lowered caps, a ranking fits on six nodes and not on one

**Status:** Fixed.

**Found by:** the reviewer of the rankings' and results' fixes.

**How it showed:** Of 350 queries, 10 got a final `422` only on one node under a `call_bytes` of 12 KiB, and 4 under a `partial_bytes` of 56 KiB.

**Cause:** The caps apply to a host's merge of all its partitions, and only a relay asks a host for a shorter first reply.

**Fix:** A ranking that passes a cap on a host runs again with brief replies. If it still does, each host's partitions are split into several orders, as on more hosts:
`memory_bytes` / `partial_bytes` of them, from 2 to 16, since the host keeps all their partials. Tallies that one node has no memory for still need more nodes.

**Test:** `test_a_ranking_fits_on_any_number_of_nodes`.

**Cost:** A ranking that cannot fit is scanned up to twice more before its `422`.
