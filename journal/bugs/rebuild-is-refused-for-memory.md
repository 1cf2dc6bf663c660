# `status` asked for a rebuild that the deploy refused

**Status:** Fixed

**Found by:** reading the code, at d7bdfce

**How it showed:** If the deployed services took over a quarter of a node's memory, the new build of one that `status` named got `service_memory`. So its wrong answers could not be mended.

**Cause:** [Deployed services may take half](memory-cap-unloads-deployed-services.md), but each new version counted as a new service.

**Fix:** A version that replaces one of an earlier SDK has the cap of a deployed service.

**Test:** `test_a_service_of_an_earlier_sdk_can_be_replaced_where_no_new_one_fits`

**Cost:** None. Both versions are loaded during the deploy, so it is still refused if they pass half of the memory with the other services.
