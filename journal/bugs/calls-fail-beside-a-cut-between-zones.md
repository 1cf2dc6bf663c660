# Calls fail for as long as two zones are cut from each other, though both reach the third

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** With six nodes in three zones and the links between two zones cut, writes went through the third zone, and wide calls were refused at every door.

**Cause:** A host that its coordinator could not reach was asked through the relay of its cell. Cells are cut zone by zone, so that relay was on one side of the same cut.

**Fix:** Such a host is asked through the follower that the router has found to reach both, as writes are. It stays on that way until the router hears it directly again.

**Test:** `tests/test_calls_beside_a_cut_between_zones.py`, and `PathsTest.AShunnedHostIsReachedThroughItsFollowerForAsLongAsTheRouterNamesOne`.

**Cost:** The follower carries the orders and replies of the cut hosts. From `relay_from_hosts` on, a coordinator first tries each member of a cut cell as its relay, and the calls of those waves lose a quarter of a second each time.
Neither was measured.
