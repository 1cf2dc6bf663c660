# A rescue did not ask the nodes that the catalog had forgotten

**Status:** Fixed

**Found by:** the tester of the control plane's fixes. It is the second cause of [a healthy group's split](rescue-splits-a-healthy-group.md).

**How it showed:** A left-over replica elected itself after the catalog's rescue, while its group lived on two nodes that had joined later. Acknowledged rows were lost.

**Cause:** The review asks every node of the catalog, and the rescued catalog lacked those two. A review that had ended also stayed valid when more nodes became known.

**Fix:** A running node remembers every node that it has seen in a catalog and not seen dismissed, and the review awaits them all. It starts again when that list changes.

**Test:** `Raft.ARescueAsksANodeThatBecomesKnownAfterItsReview` covers the second half. The tester's six clusters lost rows in four runs without this change and in none with it, both before the placement was mended.

**Cost:** A forgotten node that is gone for good holds up a rescue until the asking node restarts.
