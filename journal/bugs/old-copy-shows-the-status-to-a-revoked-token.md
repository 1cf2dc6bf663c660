# An old copy of a disk opens the status to a revoked token

**Status:** Fixed: without a lease, [only the secret's tokens open the status](../status-without-a-lease.md).

**Found by:** a reviewer of earlier fixes.

**How it showed:** Node 3 had missed a revocation, node 2 was put back from an earlier copy, and node 1 was down. The token read `/v1/cluster`.

**Cause:** The copy counts towards the half of the nodes that [vouch for a token](revoked-token-reads-the-status.md).

**Fix:** No node vouches for a token any more. Both nodes have the bytes that a power cut just before the revocation would have left, so any rule that refuses this token also refuses valid ones after such a cut. That is possible: count no node that is in doubt. But scrapes would then fail just when the cluster waits for a disk, and `Leases.NodesThatHaveLeftAreNotNeededToVouchForAToken` demands that rebooted nodes vouch.

Two narrower rules were weighed, and neither was built or run. Each needs a new field in `Fetched`.

| A node does not count if | Drawback |
|---|---|
| Its disk has booted without proof, and no leader has confirmed its copy since the start | After a plain power cut that one node of three does not survive, every principal's scrape and `status` is refused until the rescue |
| Its log falls short of the proof in boot memory | It refuses no plain use, but misses every copy that comes with a reboot, such as a machine's snapshot |

**Test:** `test_an_old_copy_vouches_for_no_token`.

**Cost:** Scrapes under a principal's token fail while the catalog has no leader.
