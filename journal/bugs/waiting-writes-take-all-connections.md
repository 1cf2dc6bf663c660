# Writes that wait for a lost partition take all of a node's connections

**Status:** Fixed.

**Found by:** the tester of the core, at 13bb2623.

**How it showed:** With one partition down and 100 writes a second for it, a node with 1,000 connections refused all other writes, and `/healthz`, after 15 s. Reads of a key did the same.

**Cause:** Waiting writes were bounded by bytes and shares, and waiting reads by partition. Neither was bounded by `http_connections`.

**Fix:** Once writes hold half of the connections, those for a partition that is behind are refused or give way. Once reads hold an eighth, those for a partition that has served none for 2 s are refused.

**Test:** `test_requests_for_a_lost_partition_leave_connections`.

**Cost:** Such requests get their `503` before their deadline.
