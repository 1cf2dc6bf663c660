# `cluster init` failed when it was repeated on a cluster of release 0.2.0

**Status:** Fixed

**Found by:** the test suite, in the fix that has commands [demand their fields](gateways-json-passes-for-a-token.md).

**How it showed:** The command said that the answer was not a node's.

**Cause:** It demanded a `token` of the second request too, whose answer is `{}`.

**Fix:** That request is sent as a change.

**Test:** `test_init_can_be_repeated_on_a_cluster_that_release_0_2_0_formed`.

**Cost:** None.
