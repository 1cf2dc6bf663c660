# Calls fail for as long as two zones are cut from each other, though both reach the third

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** With six nodes in three zones and the links between two zones cut, writes went through the third zone, and wide calls were refused at every door.

**Cause:** A host that its coordinator could not reach was asked through the relay of its cell. Cells are cut zone by zone, so that relay was on one side of the same cut.

**Fix:** Such a host is asked through the follower that the router has found to reach both, as writes are. It stays on that way until the router hears it directly again.
A lost relay puts its whole cell in doubt, so that a call need not try each member in turn.

**Test:** `tests/calls/test_calls_beside_a_cut_between_zones.py`, `ACutBetweenTwoZones.CostsALoneCallLessThanItsDeadline`, and `PathsTest.AShunnedHostIsReachedThroughItsFollowerForAsLongAsTheRouterNamesOne`.

**Cost:** The follower carries the orders and replies of the cut hosts. A coordinator forgets the cut within two seconds without a call. In the simulator, with 48 hosts behind relays, a lone call then took 570 ms, or 830 ms, which is
past the default deadline, if the cut also lay between its door and its coordinator. Each lost relay costs up to four rounds of questions to the replicas of one partition of each of its hosts.
