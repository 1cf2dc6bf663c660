# After a shared certificate had expired, the advice of `status` took the renewed node out of service

**Status:** Fixed.

**Found by:** the procedures tester, at e132d73b.

**How it showed:** That node refused both peers, and its `status` spoke of a lost majority.

**Cause:** The advice was to renew and restart one node before any other, though its peers' certificates had expired too.

**Fix:** The advice and the manual say to renew all such nodes, and to restart them together.

**Test:** `test_nodes_with_expired_certificates_are_to_be_restarted_together`, which checks the advice alone.

**Cost:** None.
