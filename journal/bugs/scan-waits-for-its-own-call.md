# A call that can never fit gets `503 no_memory`, and a lone one can wait for its own reservation

**Status:** Fixed.

**Found by:** the SQL tester, and by reading after one timeout of `test_a_lone_call_with_many_windows_does_not_wait_for_itself`.

**How it showed:** A top of 4 million strings on 512 MiB got its final `422` only on some tries. The timeout was never repeated, so its cause is not proven.

**Cause:** A lease did not know its call, so the account took a call's other scans and tallies for other work. An order also leased twice the expected size of its windows ahead. If other memory then cut the account's share, its next scan was refused beside that empty reservation, and waited until the deadline.

**Fix:** Leases belong to a holder, and reservations are no leases. A step is refused for good when it and what its call keeps pass 11/16 of `memory`, on one worker. See [Leases that know their call](../leases-of-a-call.md).

**Test:** `Windows.AScanDoesNotWaitForWhatItsOrderHasReserved` and `Windows.AScanIsRefusedForGoodOnlyForItsOwnWindows`.

With the fix, `test_a_lone_call_with_many_windows_does_not_wait_for_itself` passed 24 runs of 24, three at a time on four cores. With five at a time beside six busy nodes, runs took about 165 s instead of 13, and one of five got `504 slow_partitions`.
That looks like expensive work starving at its low priority, which is not mended.

**Cost:** One small allocation for each order, and one for each scan.
