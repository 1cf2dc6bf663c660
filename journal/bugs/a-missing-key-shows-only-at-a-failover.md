# Nothing showed that a node lacked the archive's key

**Status:** Fixed

**Found by:** the archive tester.

**How it showed:** Two of three nodes were restarted without the key, and `status` said "All is well". After a failover, no write reached the archive.

**Cause:** Keys were compared only at `archive start`.

**Fix:** The keeper has the catalog's other nodes read the label every 10 s, and `status` names each that cannot. That finds a missing mount too. A node that leads without the key still holds the archive up until it is restarted with it.

**Test:** `test_status_names_a_node_that_lacks_the_key`.

**Cost:** A field of level 2, and two reads of the label every 10 s.
