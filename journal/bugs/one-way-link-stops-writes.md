# A node that could dial but not be dialled took no writes

**Status:** Fixed.

**Found by:** the `members` tester, at b4b186c.

**How it showed:** With a wrong `advertise` or a firewall in one direction, writes to its partitions got `503` for good, often
under "All is well".

**Cause:** Each lane is opened by whoever first has something to send, and that node never needed the lane that carries writes.

**Fix:** After a failed dial, a node asks the peer over any open lane to dial back. It keeps probing the address, and status names
it.

**Test:** `test_a_node_that_cannot_be_dialled_takes_writes_and_is_named`.

**Cost:** A new control frame.
