# `status` misses a full node whose reserve is larger than the asked node's

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb, as a lead.

**How it showed:** A node refused writes for lack of room, and `status` through another node named nothing.

**Cause:** Every disk was compared with the `disk_reserve_bytes` of the node that was asked.

**Fix:** Each node reports its own reserve.

**Test:** `Diagnosis.ADiskIsJudgedByTheReserveOfItsOwnNode`.

**Cost:** None.
