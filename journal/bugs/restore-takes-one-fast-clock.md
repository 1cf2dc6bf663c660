# After a restore on a machine whose clock is fast, live rows count as overdue and are overwritten

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98.

**How it showed:** Three nodes, of which only node 1's machine has a clock that is two hours ahead. `restore` is run on that machine, through that node. The table keeps rows for an hour, and its rows are a minute old.
Until `accept-time`, any write with a later `order_by` time then replaces such a row and counts as `inserted`: under `reject`, under `skip`, and as a `replace` or `update` of version 4 over version 5. The acknowledged values are gone for good.
With a smaller error, this holds for the rows that are within that error of their retention. It breaks "whatever the clocks do" (README; M2), "that time jumps ahead only on an operator's word" (guarantees.md), W7 and "`reject` and `skip` never change a stored row". Assumption A4 holds: two clocks of three are right all the time.

**Cause:** The last step of a restore [raised the catalog's time](resent-insert-is-lost-in-a-spare-cluster.md) to the earlier of the command's clock and that of the node which took the request. On a node's own machine those are one clock. Rows are overdue by the catalog's time alone.

**Fix:** That step now takes the earlier of the command's clock and the time that more than half of the nodes' clocks have reached, which also bounds expiry.

**Test:** `tests/test_restore_beside_a_fast_clock.py`.

**Cost:** The last step waits, with `503 time_unknown`, until more than half of the nodes that are not dead have answered a sweep.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
