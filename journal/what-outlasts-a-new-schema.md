# What outlasts a new schema

A new schema matched columns by name and kept their past, but no holes. Testers showed that this misplaced
[deleted versions](bugs/a-new-schema-misplaces-deleted-versions.md) and [changed what services mean](bugs/a-new-schema-changes-what-a-service-means.md).
Only the chosen options were built. The others were judged against the testers' scripts and the manual.

## Deleted versions

They are stored as hashes, which cannot be computed again.

| Option | Verdict |
|---|---|
| Keep them only if the key has the same ids in the same places | Right, but another order of the columns would lose them, which the manual does not allow |
| Hash by column id | It changes the hashes that are stored, for tables whose order has changed before |
| Copy them to all partitions for another `partition_by` | It multiplies them by the number of partitions |
| **The schema inherits the order and the scales of its hashed key** | Stored hashes stay valid, and a new scale keeps them too |

Where they cannot be kept, the hash gets a new era. A new id for the version column, as before, was not enough: ids came
back after a drop, and two stages of one version could share one. The era is the catalog's version.

## Services

| Option | Verdict |
|---|---|
| A new schema ends the table's past | The least code. But it is refused while a live service goes by a former name, and the usual rollback, to the version from before the change, would end |
| Keep the dropped columns in the schema | Every partition stores it, and it grows without a bound |
| Store the ids of its columns with each version | Versions of earlier releases have none, and the catalog does not know which columns a service uses |
| **The swap notes in each listed version the names that it has lost** | It goes with the version, and needs no manifest |

The first guess was to note former keys and orders by the deployed names for a drop too. A table that is made again
has no past, though, so there the present names are the right ones.
