# On a machine with many cores, freed pages took a small node past its `memory`

**Status:** Fixed.

**Found by:** `tests/overload/test_mixed_load.py`, when it was first run on 32 cores, at 83d2626b.

**How it showed:** Nodes of 512 MiB peaked at 480 to 537 MiB, and two runs of four failed. Held to four cores, they peaked at 456 to 483.

**Cause:** jemalloc makes four arenas for each core, so each thread had its own. Pages that one had freed served no other, and the process grew as fast as
it allocated. One purge gave back up to 90 MiB, where a node keeps 64 free for what grows between two reviews. Huge pages added about 20 MiB.

**Fix:** Workers share one arena for each 512 MiB of `memory`. Only nodes of 2 GiB or more use huge pages for their heap.

**What failed:** Doing without huge pages alone still gave 517 MiB. Returning all pages at once, or all blocks from 1 MiB, gave 380 to 440 MiB, but a quarter to a half fewer answers.

**Test:** `test_nodes_stay_within_memory_and_then_serve_again`, unchanged. With the fix, twelve runs on 32 cores peaked at 445 to 482 MiB, and four on four cores at 428 to 447. A node aims at 448.

**Cost:** Workers may wait for each other to allocate a block of over 32 KiB. Small nodes lose what [huge pages](../transport.md) gave, 1 to 3%.
The test got about as many answers as before, on a machine too busy to tell more.
