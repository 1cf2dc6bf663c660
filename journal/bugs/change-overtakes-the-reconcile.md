# A change just after a rescue of the catalog drops the changes that the survivor had missed

**Status:** Fixed

**Found by:** reading `reconcile`, after 0.3.0. It was confirmed on simulated nodes.

**How it showed:** A deploy that was waiting for the catalog committed in the first moment after its rescue. An earlier, acknowledged deploy, which the gateways' copies still had, was then gone. Tables and revoked tokens take the same path.

**Cause:** The leader merges a later copy in its first round, and takes that copy's tables, services and principals only if the group has not changed its own. Nothing kept a change from coming first.

**Fix:** A leader whose group has fewer voters than its placement takes no proposal until one sweep of its term has found no later copy. The proposer tries again by itself.
A copy on a node that misses that sweep may still come too late. Such a change was only on the lost disks, as far as the cluster could tell.

**Test:** `Rescue.TakesNoChangeBeforeItHasTheLaterCopyOfTheCatalog`.

**Cost:** Changes wait for one sweep after a rescue, and after an election while the catalog's group grows.
