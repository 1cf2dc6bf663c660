# Status said that all was well with an expired certificate

**Status:** Fixed.

**Found by:** the `edges` tester, at b4b186c.

**How it showed:** A node's certificate ended, status named nothing, and another node that restarted never became ready.

**Cause:** The time of expiry went only into a gauge.

**Fix:** Each node reports it. Status warns from 30 days before, and is critical afterwards. A node that cannot be reached
directly is asked through another, so it is named through any node.

**Test:** `test_status_names_certificates_that_end_soon`.

**Cost:** None.
