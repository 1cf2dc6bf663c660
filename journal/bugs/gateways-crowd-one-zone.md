# Gateways in one or two zones put every result group's majority in one zone

**Status:** Fixed.

**Found by:** the `control` tester, at b4b186c.

**How it showed:** With gateways in zones a, a and b, the loss of zone a stopped all calls and backups, though data nodes stood in
three.

**Cause:** With three or more gateways, only they held results.

**Fix:** Data nodes of the missing zones hold results too, until the groups are spread as far as all nodes allow. Gateways still
lead.

**Test:** `Repairs.GatewaysInTwoZonesLeaveNoZoneAResultGroupsMajority`.

**Cost:** In such a cluster, one or two data nodes store every result.
