# A few calls with several windows take a node to three times its `memory`

**Status:** Open.

**Found by:** the stress tester.

**How it showed:** Eight rankings over twelve windows took a node of 1,024 MiB to 3,199.

**Cause:** The tallies of finished windows have no lease, nor have the copies that join them.

**Fix:** One attempt failed. Leasing three times each window's bytes as it finished still peaked at 2,117 MiB, and all eight calls were refused, one of them for good. A call must get the room for all its windows before it scans any, and others must wait.

**Test:** `test_calls_with_many_windows_stay_within_memory`, expected to fail.
