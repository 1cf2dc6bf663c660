# Nodes that left long ago make `declare-lost` fail just after an upgrade

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb, as a lead.

**How it showed:** For 45 s after an upgrade with a reboot, `declare-lost` was refused with a message about tokens.

**Cause:** Without a leader, half of the nodes that may hold a lease must vouch for the token. A node that has just started cannot tell how long ago the others left, and counted them.

**Fix:** Only nodes that its copy has not dismissed count. That is the set that it came to anyway by waiting, which told it nothing new.

**Test:** `Leases.NodesThatHaveLeftAreNotNeededToVouchForAToken`.

**Cost:** None.
