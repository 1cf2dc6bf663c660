# Unfinished requests took a small node past its memory

**Status:** Fixed.

**Found by:** the tester of limits.

**How it showed:** 9,000 connections without a token took a node of 512 MiB to 545 MiB.

**Cause:** No limit counts a head, a small body or a small answer, and `http_connections` did not scale with `memory`.

**Fix:** Its default is at most one for each 192 KiB of `memory`.

**Test:** `test_unfinished_requests_leave_a_node_within_its_memory`.

**Cost:** A node under 3,750 MiB takes fewer connections: 2,730 at 512 MiB.
