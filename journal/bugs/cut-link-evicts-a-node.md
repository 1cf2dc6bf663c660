# One cut link to the catalog's leader stopped expiry and evicted a healthy node

**Status:** Fixed.

**Found by:** the `members` and `writes` testers, at b4b186c.

**How it showed:** The node at the other end expired no rows, and was given up for dead after five minutes.

**Cause:** Sweeps went only directly.

**Fix:** A node that missed a sweep is asked both directly and through a third node. Status asks in the same way, and names the
link.

**Test:** `Diagnosis.ACutLinkIsNamedAndEvictsNobody`, `Expiry.GoesOnWhereTheCatalogsLeaderIsCutOff`.

**Cost:** One more message a sweep for each silent node.
