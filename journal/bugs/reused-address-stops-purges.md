# After a machine came back under a new id at its old address, every purge failed

**Status:** Fixed.

**Found by:** the lifecycle tester, at eff5589.

**How it showed:** Node 4 was drained and stopped, and node 9 was started on its address. From then on a purge through any other node got `503 not_everywhere`, 10 times of 10, while `status` named no problem. Peers of a dead node that was not yet removed kept resetting their connections to its replacement in the same way.

**Cause:** A purge also asks removed nodes. The dialler of node 4 reached node 9, and sent its proof before it looked at the id. Node 9 took that connection in place of its sound one, on which the purge's own request had just been sent.

**Fix:** A dialler withholds its proof from any node but the one that it wants, so the other side never finishes that handshake. The wire's version stays.

**Test:** `tests/operations/test_reused_address.py`.

**Cost:** None.
