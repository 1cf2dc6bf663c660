# Through relays, a top-K on an idle cluster gets `503 overloaded` for good

**Status:** Fixed.

**Found by:** the tester of reports, at 13bb2623.

**How it showed:** With `relay_from_hosts=2` and `kept_tally_bytes=2MiB`, a `having` over 60,000 keys was refused at every try. Without relays it was answered.

**Cause:** A relay kept its merge in the same budget as its own tallies as a host, and the store did not see that both were of one call.

**Fix:** Each role has the budget to itself, and a relay always has room for a single call. Both are leased, so `memory` still bounds them.

**Test:** `test_a_node_has_room_for_one_call_as_its_host_and_its_relay`.

**Cost:** A node in both roles may keep twice `kept_tally_bytes`.
