# With one replica, writes and reads of a key find no way around a cut link

**Status:** Fixed.

**Found by:** the tester of the core, at 13bb2623.

**How it showed:** With `--replicas 1` and one link cut, every write through either end got `503 no_leader`.

**Cause:** The router takes its detour from a follower that vouches for the silent leader, and such a group has none.

**Fix:** Where a group has no holder but the two ends, the way goes through the first other node that is up and not silent itself.

**Test:** `OneReplica.WritesFindAWayAroundACutLink`.

**Cost:** Requests for a dead node of such a cluster pass through a third one before they fail. If that one is cut off from the leader too, no other is tried.
