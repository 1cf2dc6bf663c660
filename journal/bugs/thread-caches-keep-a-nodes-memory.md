# After a mixed load, an idle node refused large calls for want of memory

**Status:** Fixed.

**Found by:** a run of `tests/overload/test_mixed_load.py`, at 91e52552.

**How it showed:** Three nodes of 512 MiB peaked at 731 to 790 MiB. After the load they held about 400 MiB, of which under 50 were caches and leases. A call that needed 22 MiB still got `no_memory` after 90 s of retries.

**Cause:** jemalloc was set to keep four blocks of each size up to 512 KiB for each thread, about 13 MiB, and such a node has 39 threads. A purge does not reach these caches, and an idle thread never trims its own.
The account took them for other memory, and left work no share.

**Fix:** Threads keep only blocks of up to 32 KiB, as by default. Every later run served again by itself.

**Test:** `test_nodes_stay_within_memory_and_then_serve_again`. Without the fix it failed narrowly at its default size (521 MiB, one run), and at scale 6 calls stayed refused in three runs of three.

**Cost:** A function's buffers now come from the arena, which the setting was meant to avoid. That has not been timed.
