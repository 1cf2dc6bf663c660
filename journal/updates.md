# Updates and versions

A payment's status changes after it is stored. A row with only the key and the status was refused, a replace made the columns that it
left out null, and a late `settled` overwrote `charged_back`. A client could only read, merge and replace, which races with other clients.

## Where a row is made whole

| Option | Why, or why not |
|---|---|
| On the entry node, which reads the row and sends a replace | It loses one of two racing updates, unless it adds a compare-and-set and retries |
| At reading, from stored partial rows | Every scan, slice, table copy, key file and merge would have to learn of them |
| **When the log entry is applied** | One step of the partition's log. All that follows sees a replace, so the journal of changes and the caches are untouched |

Only the last was built. Its cost is that each replica reads the whole stored row, where a replace mostly stops at the first column that differs.
[Earlier runs](earlier-runs.md#updates) has the times: within about a tenth of a replace for 1 and 100 rows, and 1.15 to 1.5 times it for 50,000 random ones.

The planner goes key by key in the order of the stored rows, so it reads each page once. Replicas lay rows out differently, so the counts, the
rows that an error names and the limit below are all defined without that order.

## A small entry can name a lot of rows

300,000 keys are 3 MiB, and with a text of 4,000 bytes in each row they are 1.2 GB when whole. Every replica would build that at the same entry, and again
after each restart. So the entry carries the most bytes that its changed rows may take, and no setting of a replica enters the outcome. That update
is refused in 0.2 s. On one node, an update of 4 M narrow rows of one partition took 5.0 s and raised the peak to 486 MiB, after a replace of them had
taken 5.4 s and 387 MiB.

At first this refusal was forgotten, as those of malformed writes are. But it depends on the stored rows, so a late copy of the entry could have applied
after its client was told no. It is now remembered under the write's id.

## Rules that could have gone the other way

| Case | Choice | Reason |
|---|---|---|
| An empty field of CSV | makes the column null | It does so in every other write, and CSV would otherwise have no way to clear a column |
| A row that is missing and not whole | its partition stores nothing | A write is atomic within a partition, and `reject` does the same |
| A replace or update without a version | `400` | Counting it as stale would drop every change of a client that forgot the column, with a `200` |
| A nullable version | allowed, and a stored null is lowest | A table can only gain nullable columns, so no existing table could have got versions |
| An equal version with other values | stale | Otherwise the order of arrival decides again |
| Strings and floats as versions | refused | `"10"` sorts before `"9"`, and floats round neighbouring versions together |
| A version after a delete | gone with the row | Keeping it means keeping the key, and a delete must [erase](erasure.md) it |
| `_row` and `_digest` in an update | must be given | Filled in from the changed values, they would match nothing, and the update would add rows |

## Formats

An update is a new kind of log entry and not a fourth value of `OnConflict`. An older release does not check that enum, and would have applied the entry
as `reject`. At a new kind it stops.

## Checks

One file of changes was written again in 187 ways, as people and programs save CSV, NDJSON and JSON arrays. None was misread, apart from one known case: a writer that quotes every
field spells a null text as `""`, which is the empty text unless `null=""` is set.
