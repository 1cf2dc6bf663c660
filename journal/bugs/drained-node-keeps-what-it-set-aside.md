# A drained node kept the rows that it had set aside

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** A node lost its log, rejoined and was drained. Its `groups.old` still had a deleted row 85 s later.

**Cause:** `Caretaker` looked only every half `scrub_interval`, and asked for a lease, which a removed node never has.

**Fix:** A node that knows of its removal looks every second, and needs no lease. Every replica in the cluster must still be sound at two looks.

**Test:** `test_a_drained_node_deletes_what_it_had_set_aside`.

**Cost:** A removed node with such files asks for the cluster's state every second until they go.
