# The upgrade does not mend a catalog that an earlier release's rescue froze

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb.

**How it showed:** A cluster was rescued under b4b186c, [which froze its catalog](catalog-frozen-after-a-rescue.md), and a token was revoked. After the upgrade the token still worked. If many changes had followed, the copies also differed from the group for good, and a new disk was never admitted.

**Cause:** Entries of that release do not note the last edit, so `reconcile` took the group to have made none, and took the copy's tokens. And once the group had passed the copies' version, nothing compared their contents.

**Until 0.6.0:** The leader also reconciles if its copy has the group's version but other outcomes, tokens or disks. In both cases the result keeps only the tokens and the rights that both sides have, unless that leaves no admin.

Changes of tables and services that only the group made are still dropped. Neither side keeps the catalog from which they parted, so where they differ nothing tells which of them changed, and unlike rights they have no side that is always safe. The copy's side is kept, as the nodes have been serving it, and its tables hold rows.
No rule can do better. Take two runs under b4b186c, whose catalog keeps only a random id and the result of each change. In one, a service is deployed while the survivor runs, and is removed after the rescue, in a version that the copies skip.
In the other it is deployed while the survivor is away, and the skipped version holds a change without effect, such as a principal that is put again. Once the log is cut, both leave a copy with the service and a group without it, with the same versions and results.
The service must go in the first run and stay in the second. The test shows this: its services `removed` and `missed` differ only in name. A table is the same, and to guess wrongly there would erase rows.

A split used to be missed while the leader's own copy was sound. Now, if a disk was declared lost under format 4 or earlier, the leader reads each node's copy once (`SplitFinder`), and keeps only the access that both sides give.
It leaves a copy alone whose tables or services differ too, since by the argument above either choice could erase rows. Such a node goes on with its own tokens, until it is started on an empty folder.

**Fix:** No rule chooses any more. The tables and services of both sides are kept, and those that differ are *disputed*: `status` names them, and calls of such a service get `503`, until the operator repeats the change that should hold. So every split copy can be mended, and no node keeps its own tokens.

**Test:** `Frozen.*`. `Rescue.MendsACopyThatAnEarlierReleaseSplitThoughTheLeadersIsSound` makes its split by editing a simulated node's copy.

**Cost:** In such a cluster, tokens and rights that were given in the versions that the survivor missed stop working.
