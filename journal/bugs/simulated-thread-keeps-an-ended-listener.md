# A simulated thread read a listener that had ended

**Status:** Fixed in 0.10.0. Only the simulator had it, and it came with [scans that wait for the disk](../batches-and-slow-disks.md).

**Found by:** the full test run, under the address sanitizer.

**How it showed:** `shard_test` ended with `stack-use-after-return` in `DiskWaitListener::tell_all`.

**Cause:** A thread's listeners form a chain through its stack. `Cpu::resume` put one on the caller's stack to hide the others, and a new thread's first listener linked to that. It ended with the thread's first turn, so a later turn followed the link into a frame that was gone.

**Fix:** Each simulated thread begins its chain with an empty listener on its own stack (2a03e4fb). The holder of memory, which is set aside in the same way, links only to a constant.

**Test:** `SchedulerTest.AFewTasksThatWaitForTheDiskHoldUpNoneOfTheirFlow`, under the address sanitizer. Without that it passes either way.

**Cost:** None.
