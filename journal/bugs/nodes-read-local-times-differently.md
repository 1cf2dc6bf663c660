# Nodes with other zone rules store one local time as two instants

**Status:** Fixed

**Found by:** the `edges` tester, at b4b186c

**How it showed:** A rerun through another node doubled the rows.

**Cause:** Only the zone's name was sent.

**Fix:** `load` sends the sum of the times that it read, and a node that reads another refuses the piece. A body over HTTP is still read by
the rules of its node alone.

**Test:** `tests/loading/test_misreadings.py`, `test_a_node_with_other_rules_for_a_zone_stores_nothing`

**Cost:** The loading machine needs the same rules as the nodes.
