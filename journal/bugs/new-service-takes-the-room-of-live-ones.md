# A node took a new service while it had no room for live ones

**Status:** Fixed.

**Found by:** a full run of the tests, at 08853667.

**How it showed:** `test_a_node_that_cannot_load_a_service_refuses_its_deploy_and_leaves_its_calls_to_others` failed once: the deploy was warm on all three nodes.

**Cause:** Inferred, as that node kept no log: memory came free between two tries of the live services, and the new one took it.

**Fix:** A node that lacks the memory for a live service refuses new services. A new version of a live one is still tried.

**Test:** That one, which meets the race only rarely.

**Cost:** Such a node also refuses a small service that would fit.
