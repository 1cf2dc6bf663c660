# The time after a restore

## The problem

After a restore the operator sends again what was written since the backup. Some rows of the backup expired in that time. An update from before
such a row's expiry needs the row, and an insert from after it needs the row to be gone. A write does not say when it first came.

| Option | Why not, or why |
|---|---|
| Expire by today's time, as in 0.3.0 | Updates [miss their rows](bugs/resent-update-meets-an-expired-row.md) |
| Go on from the backup's time, as in 0.4.0 | Inserts [are lost](bugs/resent-insert-meets-a-row-that-had-expired.md), and a slow resending still misses rows |
| Have the operator move the time along with the writes | It needs the time of each write, and a round of expiry between them |
| Keep the rows, and let each write decide | No write is lost, in whatever time it is sent |

## The decision

Every restore holds all expiry back (`ExpiryHold`), while the catalog's own time stays today's. The hold ends with `accept-time`, or
after seven days, so that a forgotten command does not keep rows for good. Meanwhile each write carries today's time in its entry, and replicas
judge a stored row by that, so they agree. A row that has expired by today serves an update that needs it, and keeps out no later row.
[`rows/overdue.h`](../src/rows/table/overdue.h) has the rule, and the manual its cases.

## What cannot be known

Two histories can give the same backup and the same writes, and differ only in whether a write came before an expiry. No rule is right for both.
This one then keeps data: an insert that was first skipped or stale is stored, and an upsert keeps the expired row's other values. A retention that was shortened and
lengthened again after the backup leaves the rows that had expired in between.

## Costs

- Every restore should end with `accept-time`. Until then, or for seven days, no row expires. To drop those that were due before the backup, as 0.5.0 did, [erased filled-in history](bugs/backfill-is-lost-by-the-steps-of-a-restore.md).
- During the hold, a write reads the time of each stored row that it meets (not measured).
- The catalog and backups have format 6, and the entries of writes and updates have one more field.
