# After a lost majority, `cluster init` hung on the same machines, and nothing said why

**Status:** Fixed.

**Found by:** the `operator` tester, at b4b186c.

**How it showed:** Nodes that were emptied one at a time passed the dead cluster's catalog around, and `init` timed out after 90 s.

**Cause:** `init` took that catalog for a formation that had been cut short.

**Fix:** A node whose disk the catalog has not taken in by `formation_deadline` refuses, and says to stop all nodes before emptying them.
The manual says so too.

**Test:** `test_init_says_why_emptied_nodes_form_no_new_cluster`.

**Cost:** None.
