# A follower of PostgreSQL goes on only on proof

This was the design of release 0.8.0. [Copies on doubt](postgres-copies.md) have replaced all of it but the witness.

The log has no DDL, and a restored server keeps its identifier and its timeline. So the follower's note has three proofs.

- **The witness** is the last commit that changed the table, with its time. It is saved before that commit's rows are stored.
- **The fingerprint** has versions (`xmin`) of rows of the catalog, so a change that was undone between two looks still shows. Partitions are
  hashed, since a note is small. Event triggers would be exact, but need a superuser and change the source.
- **The census** is the number of rows by the log. Where the catalog cannot tell whether DDL removed or brought rows, the source is counted under
  a snapshot, and the log adds the transactions that this does not see.

A partition gets a new file from `TRUNCATE`, which is not published, and from `VACUUM FULL`. Only the second leaves old rows. Without those the
census decides, once a rewrite is ruled out: by the same table of long values, or by the statistics of an empty partition.
A `TRUNCATE` of the whole table is matched with its message by the transaction's id. That id was first taken
from the partition's own row in `pg_class`; the seeded test showed a needless stop after a truncation, and it now comes from the oldest of the
rows of the partition and its indexes.

The seeded test also showed a look in a deadlock with a migration, which PostgreSQL then cancelled. A look now locks the table before its
partitions, and gives up any wait after 50 ms (`test_a_migration_meets_no_deadlock_with_a_look`).

**Cost:** about a dozen small queries twice a second, or less often if they take over a tenth of the time. The note has a new field at level 2.
Before `upgrade finish` the proofs last only as long as the process, though a break is saved. Where it cannot tell, the follower stops: after
`int` becomes `bigint` in a followed column, or a partitioned table is rewritten for any column.
