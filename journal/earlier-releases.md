# The notes of releases up to 0.9.0

They stand as they were written, and their links lead to today's manual. To upgrade from a release before 0.9.0, take the steps of each later release here, and then those of the [changelog](../CHANGELOG.md). Where two differ, the later release's holds.

## 0.9.0

This release adds stored prefix sums, much more SQL, PostgreSQL's protocol and a standby cluster. Loads and followers no longer guess what a source has done: they refuse, or copy it again.

### New

**Queries**

- [SQL](../docs/querying.md) has typed answers, parameters, plain rows, joins with small tables or within the partition key, subqueries, `WITH RECURSIVE`, `LATERAL`, set operations, `DISTINCT ON`, `ROLLUP`, arrays, window functions and `EXPLAIN`.
  It also has time zones, intervals, string functions, exact percentiles and quotients, `stddev`, and 120-bit arithmetic.
- [`psql`, JDBC and other PostgreSQL clients](../docs/connecting.md) can read. A query may now take a minute by default, and ten seconds of CPU for each partition.
- The SDK has `Slug`, `exact_cast`, and sums and differences of `Decimal`.

**Speed**

- [Stored sums](../docs/sums.md) replace the cache of slices, also for rankings that need every key. A new leader or a restarted node needs no warming, and a node takes about half the memory. A host whose slices all fitted in memory serves fewer repeated windows than before. [Performance](../docs/performance.md) has the figures.
- [Admission control](../docs/overload.md) shares the cluster between principals, sheds the most expensive calls first, slows retries under any key, and keeps connections for health checks and writes.
- Bulk loads, compaction and other background work yield to calls. Calls no longer wait for a load into another table, and a write depends far less on the number of tables.
- From 64 hosts on, [calls carry the fence and small writes](../docs/overload.md#waves), which halves a host's packets and syncs. Under steady calls, such a write takes about 200 ms in place of 60.
- A slow or full host [lends its leaders](../docs/internals/balancing.md#lending) to followers in about a second, and preferred leaders go by rows alone. A long query moves none, a lost zone's partitions spread more evenly, and the hosts of a very large partition give up their other replicas.
- [Key files](../docs/internals/storage.md#key-files) copy columns only as far back as calls with keys have reached, and take the narrowest columns at once.
- A first long scan is quicker and leaves the row cache alone, so its repeat is slower. Calls with keys recover sooner from a cold page cache. The heap uses no huge pages.

**Data**

- [`load --replace`](../docs/loading.md#replacing-a-table) replaces all rows of a table in one step.
- [Columns can be renamed, widened, given nulls and dropped](../docs/columns.md) while the table serves. For any other change, `load --replace` and `follow --copy-again` take a `--schema`.
- [Mirrors](../docs/following.md#mirrors) of PostgreSQL, Kafka and Delta tables serve their old rows during a new copy. A PostgreSQL follower copies again by itself after most migrations.
- `on_conflict=fill` backfills a column and keeps the row's version. Answers report [ties](../docs/http.md#versions) of versions, and `load` exits with 1 on one.
- `source rename` and `source open`.

**Operations**

- A [standby](../docs/standby.md): `restore --follow` keeps a second cluster current from the archive, and `promote` makes it the primary.
- [`Server-Timing`](../docs/monitoring.md#one-call) says how long the slowest hosts took, and why.
- `status` names mirrors, closed tables and replacements. The console marks stopped followers and missing nodes. The alert `TallyhostArchivePaused` is new.

### To upgrade

Data and backups of every release open in this one, which adds format level 3. From 0.8.0, after its `upgrade finish`, go [node by node](../docs/upgrades.md).
From an earlier release, take a backup, add [its own steps](earlier-releases.md), and stop all nodes in step 4 before you start any.

1. **Build and deploy each service again** with the new command. 0.8.0 runs the new builds, and after the finish old ones get `needs_rebuild`. The compiler names what must change, except a hash in `size_t`, so try each route with `tallyhost test`.
2. **Upgrade the Python client,** since the old one fails on `ties`. Install the new alert rules, and give Prometheus the [monitoring token](../docs/access.md#the-monitoring-token).
3. **Let loads end, and stop followers cleanly.** Finish any interrupted `--if-changed=edited` first. Slots and Kafka's retention must hold the changes until step 6. Calls and HTTP writes go on.
4. Restart each node with the new bundle. It may compact a busy partition once, in the background.
5. Run `tallyhost upgrade finish`. Much of the new SQL waits for this.
6. Start loads and followers with the new command:

| Source | Needs |
|---|---|
| Files | No `--if-changed`, `--if-alike=copy`, `--new-log`, `--same-log` or `--some-gone`. Dated names for logs, and `--last-line=skip` if one may be empty. `source open` in place of `source adopt --none` |
| Parquet | `--live-files` if S3 hides the folders above it. A cast at the writer for floats that are too coarse for their column |
| Delta | Only its root, without `--on-conflict`, `--source` or `--resend`, and `--copy-again` once. **That removes rows which Delta has dropped, and those of other sources,** so export any that you want |
| PostgreSQL | `--copy-again` once, in place of `--erase-other-rows`. **That removes all rows which the source lacks.** First `--end` any other database of that table. `REPLICA IDENTITY FULL` for long values, and a primary key for a partitioned table |
| A topic, into a table with a key and no `version_by` | `--keep-rows` |
| A topic, with `version_by` | A version in each delete, as with `--replica-identity=full` |
| Any topic | Whole rows: the full identity or Debezium's reselect. If it is compacted, the primary key as the message key. If only 0.7.0 has followed it, `--timezone` and `--decimal-mark` where it asks. If 0.8.0 has ended it, `source forget TABLE ended:NAME` first |
| Any, in a cluster that was ever rescued | [Refill or open each table](../docs/recovery.md#after-a-rescue) once |

### What changes for you

| Before | Now |
|---|---|
| SQL answered only `rows`, in lower-case names, and rounded exact quotients to floats | It adds `columns`, keeps the case after `AS`, and gives decimals such as `12.50` |
| `tallyhost query` and `Client.query` made up an idempotency key | Pass one if you want a replay |
| `503 overloaded` came at once, with the label `cause="early_retry"` | It comes at the call's deadline |
| A route's `{name}` took free text or a list | Use a `Slug`, or the query |
| Services could use `scanf`, and cut 64 bits to `long` or `size_t` | [Use `from_chars`, `exact_cast` and `uint32_t`](../docs/arguments.md#long-and-size_t). Building needs the bundle or `clang-tools-19`, and `--accept-earlier-sdk` is gone |
| A log could keep one name | [Use dated names](../docs/following-folders.md#logs) |
| One file of a table without a key could be corrected in one step | `load --replace` all files, or delete its rows and load it |
| `table delete --rows` of a file with keys forgot other sources too | It forgets only its own |
| A followed table could have other writers or several databases | A mirror has one source. Deletes still work |
| Single files of a Delta table could be loaded | Load its root, or an export |
| A follower went through `VACUUM FULL`, or a new label or default, without a copy | It copies the table, which needs as much disk again |
| Calls went on during a followed transaction of over 2 MiB or 25,000 changes | Retry the `503` |
| A moved row left its old partition key before it showed under the new | It may be under both, or neither, for a moment |
| A mirror kept the old row when its update was rejected | The row is absent until its next good change |
| Loads and followers went on after a rescue | Open each table once |
| Any token opened the status and metrics while the catalog had no leader | Use the monitoring token, or `--secret-file` |
| The archive went on after all folders were adopted with `--original-is-gone` | Run `archive start` |
| The metrics `slice_*` and `rehearsed_orders_total`, `served: slices`, and the limit `slicing_patience` | `sums_*`, `served: sums` and `sums_patience`. `slice_rows`, `rehearsal_percent` and `rehearsal_orders` are ignored |
| `/traces`, `/corrections` and `Tallyhost-Rescues`, which only the commands used | They are gone |

### Fixed

Stored results stay as they were, so ask again under new keys. [journal/bugs](bugs/README.md) describes each bug.

| In 0.8.0 | If you were affected |
|---|---|
| **Answers.** SQL confused columns whose names share their first 63 bytes, and rounded quotients of decimals as floats. Calls counted a half-corrected file, or half of a PostgreSQL transaction in one partition | Ask or export again |
| Services cut numbers to the 32 bits of a `long`. A proxy that decoded the path changed a route's `{name}` | Build again, and ask again |
| **Versions.** To fill a new column, `load` advised a greater version, so the source's own change at that version was dropped | Compare the table with its source, and `load --replace` |
| **Files.** Rotated logs lost repeated rows. An interrupted correction left old rows. A delayed batch of a killed pipe undid the next load, a load could race its file's deletion, and racing pipes miscounted | `load --replace` all files |
| After a rescue, loads doubled rows, brought deleted ones back, or took lost values for stored. So could an interrupted load of 0.7.0, or a Spark file from before 0.3.0 | The same, and repeat your deletions |
| A round `float32` of Parquet gained digits | Cast it, and `load --replace` |
| **Delta.** Deleted rows stayed if the log was hidden or vacuumed, a moved file was doubled, and a compaction or expiry stopped the load | `--copy-again` |
| **PostgreSQL.** Two spellings of a key became one row, swapped labels were missed, and a moved row vanished at a later reject. Harmless changes stopped the follower, and its publication could stop the updates of a new partition | `--copy-again` |
| A copy could make a concurrent index build fail. A slot leaked after a rescue | Check `pg_replication_slots` |
| A truncation or `--copy-again` could erase another writer's rows, or empty the table and stop | Take them from a backup |
| **Kafka.** Deletes without a version erased newer rows or revived old ones. Compaction could leave an old value. A rescue could lose expired messages unnoticed. A mirror stopped if its topic began with a tombstone | Compare the table with its source |
| **Archives.** A copy of a cluster took over the original's archive. Two restarted nodes dated it by the slower clock. After a loss, `status` gave a first time that could not be restored | Run `restore --check`, or start a new archive |
| **Erasure.** A purge left the rows of a table that a rescue had forgotten | Purge again |
| **Access.** While the catalog had no leader, an old copy of a disk opened the status and metrics to a revoked token | |
| **Wrong errors.** A call that raced a drop and a create got `500`, one that raced the removal of a block `503 block_missing`, and a top-K that could never fit `503` in place of `422` | |
| **Building.** With a conda environment active, the build took its libraries and `./dev bundle` failed | Delete `build/` |

## 0.8.0

It adds level 2. [Upgrade node by node](../docs/upgrades.md), and finish the upgrade: fixes that are marked † hold only after that.

### To upgrade

1. Install the new alert rules first: only `TallyhostNoMajority` is critical once most nodes are down. Let an archive in S3 use `s3:ListBucketMultipartUploads`.
2. **After the finish, start each follower again with its old options,** and add those of the table below. The finish stops every follower of 0.7.0.
3. **Build and deploy each service again.** `status` names them. A new deploy of an earlier SDK's module needs `--accept-earlier-sdk`.

| If you | Now |
|---|---|
| follow Debezium | give `--replica-identity=full` if the source has it, or deletes keep no version. A source of 0.7.0 stops at a delete with a version until you state the identity. A new source with zoneless times needs `--timezone` |
| follow Debezium events whose key lacks a part of the primary key | state the identity, or an old row stops the follower |
| follow a compacted topic | set `min.compaction.lag.ms`. A first reading may need `--skip-lost` |
| follow a new topic over stored rows after a rescue | give `--skip-lost` once if it has dropped or compacted messages |
| go back to 0.7.0's follower | first let the new one catch up. Until the finish, a new source stops at a key or version that 0.7.0 would read otherwise |
| follow texts with decimal commas, or in a new topic texts such as `1.234` | give `--decimal-mark` |
| follow bare dates into a key of times | give `--timezone` if the follower asks for it |
| follow text keys of PostgreSQL that are padded, such as `007`, or that spell times or booleans in several ways | make that column a string |
| read a table during `--copy-again` | expect `503 table_copying` until the copy ends† |
| restart a follower during `--copy-again`, before the finish | give that option again |
| follow a topic of 0.7.0 again after `--end`, into a table without a key | empty the table, and `source forget ended:NAME` |
| read CSV files or pipes that end without a line end, with `load`, `follow`, `table delete --rows`, `source adopt` or `test` | give `--last-line=whole`, unless they are packed or in S3 |
| follow into a table that others write | give `--erase-other-rows` if a truncation or `--copy-again` is to erase theirs, and `source forget ended:NAME` for an ended topic |
| follow a PostgreSQL table with heirs, or with unlogged or foreign partitions | follow its logged tables one by one |
| follow PostgreSQL under a role that may read only some columns | grant `SELECT` on the table, or a truncation can stop the follower |
| repeat a body for a table without a key | send an `Idempotency-Key` or `?source=`. Otherwise the repeat gets `409 repeated_body` |
| load a keyed file again to bring deleted rows back | give `--resend` |
| load only the live log, never the rotated ones, with `--if-alike=copy`, and each log opens with the same row | give `--if-changed=rotated` alone. A job that also loads the rotated logs keeps both options |
| load or follow rotated logs that open with the same rows | give `--new-log=FILE` or `--same-log=FILE` when the command asks† |
| run two loads of one source at once, and either replaces or updates rows | expect the earlier one to fail† |
| give `--folders=columns` | give paths that skip no column's folder. With `--decimal-mark=comma`, rename folders such as `rate=1.085` |
| have ever run `declare-lost` for a majority | give `--resend` or `--some-gone` once where a load or a folder's follower asks. A new PostgreSQL source needs `--copy-again` or `--skip-lost`, unless it can see that its table is empty. A load of a new file scans its table† |
| delete a source from before the finish, of which some rows have gone already | expect status 1, and end it with `--rows` or `source forget` |
| load an export that you have edited | remove its `_export.json` |
| load a Delta table with mapped columns | load an export of it |
| load a Delta table that is partitioned by an instant, with a `--timezone` other than UTC | give `--partition-timezone` if the load asks |
| read `_digest` from an NDJSON export | expect it in quotes |
| use `time_bucket` of a date | expect a date, or cast it |
| stop a broken archive | give `--abandon`, or `Tallyhost-Abandon: 1`. A plain stop waits for every confirmed write |
| purge while the archive is broken | mend or abandon it first. Leave it room for a second base |
| restore tables with a retention | confirm it with `table put` or `accept-time`. Nothing expires until then |
| declare most of the catalog's nodes lost, counting those that have just rebooted or run on a copy | make new tokens, or give `--keep-tokens` |
| run `declare-lost --url` while the catalog has no leader | give `--secret-file`, or the header `Tallyhost-Secret-Token` |
| have a catalog near half of `message_bytes` | raise that, or new tables, deploys and principals get `409` |
| ask a cut-off node for its status or metrics | use `--secret-file`, or the [monitoring token](../docs/access.md) once all nodes run 0.8.0 |
| still use the admin's first token | rotate it. It follows from the nodes' secret, and outlasts a change of that |

### Fixed

| In 0.7.0 | If you may be struck |
|---|---|
| **Answers.** After a ranking in a table that is partitioned by a string, a `key` function or a join could get wrong groups, and end nodes | Ask such calls again, under new idempotency keys |
| SQL sorted wrongly if an alias hid a column, misread quoted constants beside a date and in `least` and `greatest`, swapped nearly equal quotients, rounded about 1 in 10,000 float constants wrongly, and in expressions also constants and decimals† of 16 digits or more, and lost the sign of a zero† | The same |
| A top in `partition` ignored a declared order. A misdeclared `rank` was ignored, and a measure as a base class mixed measures up: neither compiles now. `strtol`, `wcstol`, `value_or`, and `lround` and `lrint` of a `long double` cut numbers to 32 bits | Build again, and ask again |
| Valid rankings, long lists after `IN` and calls for the latest rows got a final `422`. A stage over many partitions got `no_memory`, and a changed reference table took nodes past `memory` | |
| A `key` function got its rows in another order once its table had been made again with another `order_by`, or with a key that had become text† | Deploy it again, and ask again |
| Calls counted a table that `--copy-again` had half filled† | Ask again, under new idempotency keys |
| Long chains of comparisons were refused, and so were rankings on few nodes that fitted on many. Calls with many windows took nodes past `memory`: they now wait, or get `422` if they can never fit | |
| Helpers of nine parameters could not be deployed, constant maps trapped in `row`, and zones such as `Singapore` did not exist | Build again |
| With few calls and under 400 hosts, every call timed out while more than eight hosts were out of reach. Timing could give a call with large tallies `422 memory`, and one of many reads of rows `503 no_leader`. After a heavy load, an idle node could go on refusing large calls | |
| On a machine with many cores, freed pages took a small node past `memory`. Nodes of under 2 GiB now use no huge pages for their heap | |
| After an overload or an outage, an idle cluster refused most calls of each batch. Just after other deploys, a rollback or deploy of a large service got a final `422` | |
| **Disks.** After a full disk, a later stop could lose published results, and an erased result could outlast a purge. A rescue just after a copy could take a result group out | Purge again. A lost result cannot be brought back: its retry runs anew |
| A source with a very long name or very many positions made a partition unreadable | Upgrade its nodes, which read such blocks |
| A node with an unopenable block, a quota, failing checkpoints or a hung disk kept leading. Full disks never freed deleted versions. A replaced disk's copy could run out of descriptors | |
| One wrong bit in `results/` took out all result groups of its node, and was found late. A backup that met it could hang that node's results | |
| A node kept leading while its reads of results or its opens hung, or while failing compactions blocked its storage | |
| The copy of a large partition ran its lender out of descriptors. Writes to a partition without a leader shut out those to others. A rebuilt node could lead before it was ready | |
| **PostgreSQL.** A followed table stayed wrong after migrations, changes of partitions or the publication, renames, restores and `--end`†, and after rejected, moved or expired rows with long texts. A later `--timezone` doubled rows, and `--decimal-mark` was ignored | Give `--copy-again` once |
| It also stayed wrong after a hidden truncation, an unlogged reload, a lifted retention†, or a crash or restore of PostgreSQL that undid what the follower had read. Floats lost digits, the texts `7` and `007` became one key, as did two spellings of a time or a boolean, and `--null` was ignored | The same |
| A read of one partition could see half a transaction, or miss a row whose key changed. A bad record now stops the follower before its transaction | Ask again, under new idempotency keys |
| After a restore or crash of an idle server, the follower neither stopped nor became current. It took a standby for a lost slot | |
| A follower hung if a relay had lost its connection to PostgreSQL | |
| After `--end` of a database that `--source` had named, a follower under another name kept deleted rows | Give `--copy-again` |
| On PostgreSQL 18, the publication could make the source's own updates fail. Slots were dropped or left behind. A malformed URL was printed | Give `--copy-again`, check `pg_replication_slots`, and change a password that was logged |
| **Kafka.** Messages were missed after a topic was made again† or compacted. Debezium's deletes missed their rows, its placeholder and old texts overwrote values, times got a wrong unit or zone, and `__deleted` events became rows. A plain row could empty the table, and a new `version_by` was ignored | Compare the table with its source. If they differ, give `--end`, and follow into an empty table |
| A kill lost a row whose key had just changed†, a truncation kept the versions of deletes†, and a repeat after a gap lowered a version. `1.234` was read with a point before any decimal comma | The same |
| A topic of plain rows that was read anew into a table with `version_by` erased rows that had been deleted and made again | Send them with a greater version, or fill a new table |
| Good messages were rejected just after the table had gained their column | Send the rejects with "no such column" again |
| A batch on a paused node could be stored after `--end` or `source forget`, over the next source's rows. Both now need every partition | Read the source anew |
| Followers missed changes that a rescue had lost: they now stop after one. A database that was followed again after `source forget` kept deleted rows | Read the source anew |
| A followed truncation, or a `--copy-again` that started over, erased the rows of other writers† and of ended topics | Take them from a backup |
| **Files.** A followed folder skipped new values of known keys, put old files over newer ones, and stored half a line | `load --on-conflict=replace` the files, oldest first |
| `load` doubled corrected and moved files, undid erasures and updates†, dropped corrections, stored deleted Delta rows and cut exports, skipped keys with `//`, and took a title for the header. `table delete --source` left rows | Compare `source list` with your files. Delete a doubled source with `table delete --source` |
| `load` stored half of an unfinished file's last value | Load the whole file with `--on-conflict=replace` or `--if-changed=edited` |
| `load` stored wrong values from Delta tables with mapped or partition columns, from numbers in the names of folders, from links and relative paths that skipped a column's folder, and from short floats. It could skip a named object of S3 | Compare the table with its source. Delete such files' rows, and load them again |
| Logs that open with the same rows lost or doubled rows† | Compare `source list` with the logs' line counts |
| A file was stored twice if a rescue had lost its record† | Compare the table's count with your files. If it is higher, load them into a new table |
| A rescue brought back rows that `--if-changed=edited` had replaced† | The same |
| A rewrite in a Delta table doubled rows without a key, also in S3 and under a `--source` name† | Give `table delete --source` the old file |
| `--timezone` moved a Delta table's partition times, and `--live-files` stored null for a partition value if S3 forbade listing the log | Delete such files' rows as `table rows` prints them, `source forget` the files, and load them again |
| Calls counted a small file that `--if-changed=edited` had half corrected† | Ask again, under new idempotency keys |
| `source adopt` failed in a table with a column after its key | Run it again |
| Deleted keys came back when a cut load was finished, or a load was repeated after a rescue | Delete them again |
| A late piece of a killed `load --on-conflict=replace` or `update` undid its repeat†, and `table delete --rows` did not stop a load of rows with keys† | Run the load or the deletion again |
| A `load` or `export` that went on while a restored cluster took over the address lost rows and reported success | Export again, or delete the file's rows and load it again |
| A row that `skip` had left out counted as already there†. `--if-changed=edited` left nulls in a gained column†, and undid updates if the file had `_row`† | Give `--resend --on-conflict=replace`, and send later updates again |
| `table delete --source` kept no versions, so a late write brought a row back | Delete such rows again |
| Two equal bodies without a key both got `200`, and one was stored | Look for answers that had `duplicates` |
| The Python client sent an option of `None` as a text. `source=None` dropped equal rows, and `null=None` made a null of `None` | Send those rows again |
| **Archives.** `archive stop` succeeded without the latest writes | If it printed "lacks the latest writes", take a backup of the old cluster |
| A repeated `archive start` during a lost mount began an archive on a node's own disk | Look under each node's mount point for a `label`, and delete what is there |
| A copy of a local cluster wrote into the original's archive | Stop the copy's archive, and start the original's in a new folder |
| A backup dropped the keys of calls from before 0.7.0, and one to S3 could lack an object | Take another. `restore --check` finds a missing object |
| `restore --to` could lack a write that was slow to commit, and restored rows expired unasked† | Restore again |
| With a slow clock and a stopped node, `restore --to` gave a later state† | Ask for a time that is earlier by the clock's error |
| A damaged head or a hung folder stopped archives for good, a lost module went unnoticed, and a failover hid the lag. An unknown lag now warns, and its metric is `+Inf` | |
| A frozen keeper could delete the first base of a new archive in the same place. A node whose archive folder hung took 20 s to stop | Run `restore --check` |
| A large load, or a backup beside an archive that lagged†, left times that could not be restored. A damaged label stopped restores and new writers, and damage to a file that two bases share brought no new base | Take a backup if `status` reports a gap |
| A restore into another number of partitions ran out of open files, and one of a running archive could not be taken up | |
| A follower that was stopped in its copy blocked a restore into another number of partitions | Run and stop it once more, and take a new backup |
| **Leaks.** Purged rows stayed in unfinished uploads, for whoever may read the bucket. An interrupted restore left plain rows in `TMPDIR` | Purge again, and delete `tallyhost-restore-*` |
| An archive that was started again kept rows that had been purged meanwhile†: it now drops its earlier times. A purge could fail for good under steady writes, or raise a false alarm. One that failed could leave a gap in the archive, or half a copy that filled its disk. A deposed writer's late upload outlasted a purge | Purge again |
| A key file stayed if its removal had failed | The same |
| A full node kept erased results, and failed purges | The same |
| A result that was erased while a node was away could outlast every purge there | While its peers are sound, stop that node, delete its `results/`, and start it. Take one node at a time |
| A drained node kept the rows that it had set aside | Delete its folder |
| A rescue gave revoked tokens their rights back†. A revoked right still declared disks lost, replayed its own keyed queries, and read a cut-off node's status | Repeat the revocations from before any rescue |
| **Reports.** The lag of followers read too low. Receipts and the console named the wrong partitions and nodes. No alert fired for a group with no running replica. `status` advised a restore beside a whole replica, and did not name nodes that could not take the archive over† | |
| A function ran on after its call had failed, and a key with millions of rows could not be read | |
| A node called itself ready while it refused every token after a `declare-lost`. `status` offered a restore when only a group's leader was damaged | |
| A query through a node that had missed a grant got a final `403`. A refusal now needs the catalog's leader | |

## 0.7.0

### To upgrade

1. If a cluster has one node and will never grow, set [`standalone = true`](../docs/operations.md#a-cluster-of-one-node). Otherwise that node waits after each reboot until you vouch for its folder.
2. If `/etc/machine-id` changes with each start, as in some containers, set [`TALLYHOST_MACHINE`](../docs/operations.md#moving-a-node). A data folder now belongs to one machine and path.
3. Remove the limits `trial_rows`, `audited_rows`, `table_copy_bytes`, `table_copy_partitions`, `table_copy_price` and `whole_tally_keys` from your settings. Install the new systemd unit and alert rules.
4. **Take a backup with the old program, stop all nodes, replace the whole bundle, and start them.** This is the last upgrade that stops all nodes. Key files are made again, and blocks that overlap are sorted apart, so calls are slower at first.
5. **Build and deploy each service again before traffic returns.** `status` names them. The marks `additive` and `combine` are no longer read, so until then a stage scans all its rows in every call, and one that loops over two inputs is refused.
6. For each table into which you load files, [say once which files it holds](../docs/loading.md#closed-tables).

From a release before 0.6.0, also follow [the earlier steps](#upgrading-from-earlier-releases).

| A service that has | Now writes |
|---|---|
| `additive` and a loop over `Rows` in `partition` | [`row`](../docs/sdk.md#adding-up-rows), with the body of the loop. `keep(k)` moves to `rank`. The old spelling builds with a warning |
| `Groups`, or two inputs that it loops over | [`key`](../docs/sdk.md#joins), or a `row` for each table. One `Groups` still builds |
| A `Time` argument whose callers send more than six digits after the second | [`Instant`](../docs/arguments.md#times). A `Time` refuses such digits, and both refuse a leap second |
| A reducer's plan that filters by an optional | [`if_given(x)`](../docs/arguments.md#optional-filters), or a test for the empty case. Otherwise an empty one ends the call |
| A `double` that a template of the standard library converts to an integer, as in `std::accumulate(first, last, 0)` | The type that it means. The fraction is cut as in any C++, where 0.6.0 ended most such calls |
| `strtol` or `strtoul` of numbers beyond 32 bits, or `value_or` of a wider integer than its optional holds | `strtoll`, `from_chars` or a wider optional. These saturate or wrap as in any C++, where 0.6.0 ended the call |
| Its own `LatestRows`, `CalendarTally`, `CalendarUnit`, `NamedZone` or `TallyVia` beside `using namespace tallyhost` | Another name |

| A script or client that | Now |
|---|---|
| Loads files without a key | Gives a pipe a `--source` if it may be repeated, and `--if-changed=rotated --if-alike=copy` if files are rotated or renamed. A file is known by its path, and no longer by its content |
| Reads the columns of `status` by position | Allows for `release`, after `zone` |
| Waits for `/readyz` after a start | Allows up to `slicing_patience` more, in which the node becomes warm |
| Gives `--same-file`, `--numbered-through`, `--old-parquet` or `--new-parquet` | Leaves them out |
| Sends a grown HTTP body again to a table without a key | Sends only the new rows. A body is known by all of its bytes |
| Makes a deleted row again in a table with `version_by` | Gives it a greater version. A deletion with a lower version than the stored row's counts as `stale` |
| Sends writes again and runs `accept-time` after a restore | Does neither, and keeps an [archive](../docs/backups.md#keep-an-archive). Rows expire from the moment that a restore ends |
| Reads the metrics `table_copy_*`, `table_copies_total`, `partial_cache_*`, `slice_band_orders_total` or `dry_runs_total` | Reads `slice_orders_total` and `slice_cache_bytes`. Those of audits have no successor |

### New

- **Shapes of functions.** The sandbox holds `row` to one row and `key` to one partition key, so no cache or split can change an answer. The audits of marks and the trial of joins are gone, with their refusals.
- **Slices are stored** beside the blocks of every replica. A restart, a failover, and a deploy that leaves `row` unchanged find them there. A deploy that changes `row` waits up to two minutes for new ones. `call --explain` and receipts say what served a call.
- **[Upgrades node by node](../docs/upgrades.md).** From this release on, neighbouring releases run side by side, and the old one can be put back until `tallyhost upgrade finish`.
- **[SQL](../docs/querying.md).** `POST /v1/query`, `tallyhost query` and the Python client answer aggregates over one table as ordinary calls, and compile nothing.
- **Failover.** Each partition has a planned successor, which stays warm by running a sample of the leader's orders (`rehearsal_percent`). A very hot partition gets a standby, which leads nothing. Short stalls set off no elections, and `/readyz` says when the next node may stop.
- **[Rankings](../docs/recipes.md)** by any measure, ratio or difference, either way, with conditions, within groups and by pages. Hosts keep such a tally and move it with its window. They merge a large tally among themselves, so a call no longer passes `call_bytes` because the cluster grew.
- The SDK has several `windows` of one snapshot, exact distinct counts, `LatestRows`, calendars in a named zone, and groups by a column of a reference table.
- A busy gateway spends about half the CPU on a call, by batches that add up to 6 ms. Results and keys take a third of the disk, and a gateway that was away is sent only those that it lacks.
- The memory and disk of slices are shared between principals. Calls with lists of keys are admitted apart from a route's calls over all rows, and calls that wait for a cold host do not get quick ones refused.
- Calls go through relays only from 400 hosts on (`relay_from_hosts`), where it was 48.
- Beyond `http_connections`, 256 further connections get one answer each, so health checks and writes pass a storm. While nearly all are taken, idle ones are closed after `slow_client_grace`.
- A node keeps up to 4,096 of its files open, and never more than half of `http_connections`.
- A schema may name [`indexes`](../docs/internals/storage.md#indexes) on further columns.
- **An [archive](../docs/backups.md) with restore to a point in time.** A backup is one consistent cut. Both may lie in S3, may be encrypted, and can fill a cluster with [another number of partitions](../docs/backups.md#another-number-of-partitions).
- **[`follow`](../docs/following.md)** keeps a table current from PostgreSQL, Kafka or a folder, and **[`export`](../docs/exporting.md)** writes one as Parquet, CSV or NDJSON. `load` takes folders and `s3://`.
- **Sources.** Each loaded file has a [record](../docs/loading.md#files-without-a-key) that outlives its rows. A grown file costs only its new rows, and one that could be two things is refused until you say which.
- **Deletes keep their [version](../docs/http.md#versions),** so a feed may repeat and reorder its events.
- `folder vouch`, `folder release` and `folder adopt`, for [old and moved disks](../docs/operations.md#moving-a-node).
- A node with a full disk [gives up deleted rows](../docs/erasure.md#a-full-disk), and no longer stops a backup.
- `tallyhost build` and `test` compile only what has changed, and the SDK's common code once. A node with four cores compiles a deploy in parallel. `%` on an `Int128` and `std::to_string(double)` link.
- Many small Parquet files load about ten times as fast. The console lists the nodes that still lack slices.
- The Python client takes `uuid.UUID` and numpy's integers.

### What could have been wrong before

- A stage with a wrong `additive` or `combine` mark, or a join by another key than the partition's, could publish wrong answers.
- With times finer than a microsecond, a row on the very edge of a window could be counted wrongly.
- In a table with `version_by`, an event that was delivered again after its row's delete brought the row back.
- In a table without a key, a grown file stored its deleted rows again, and files that start alike could lose or double rows.
- Writes that were sent again after a restore could be lost, or undo later ones.
- An old copy of an only node's folder, or of the last disk after a lost majority, was served after a reboot. A clone of a machine could take its node's place.
- In a very large partition whose old rows kept changing, deleted rows could stay on disk for longer than stated.
- A call that had lain unread beyond its deadline could still be answered.
- After the catalog was rescued from an old disk, a new column could show a forgotten one's values, and a new principal's keyed rows could count as duplicates.

## Upgrading from earlier releases

Go straight to the present release, [with all nodes stopped](../docs/upgrades.md), and add the steps of each section that applies. Where two differ, the later release's holds. A rebuild or a load may ask for further changes, which its message names.

### Before 0.5.0

- Retry a `503` from a change of a table. None is made while a partition has no leader.
- `--null=TEXT` now also applies to a folder such as `country=TEXT/`.

### Before 0.4.0

- Upgrade the nodes before the commands and the Python client, and let proxies pass on the header `Tallyhost-Api`.
- Move `groups.old`, `log.damaged` and `results.damaged` out of the data folders if you want to keep them. Nodes now delete them.
- If a group still waits for lost disks after the upgrade, name them again in one `declare-lost`.

### Before 0.3.0

- Finish a restore that was cut short before you upgrade its nodes. At least one node needs `toolchain/`, since the live services are compiled again.
- Install the new `tallyhost.service`. In a cluster with one data node, remove the `seeds` that name no running node.
- If the cluster ever went on from a lost majority, check its principals, tables and services, and repeat the changes that are missing.
- Keep your admin token, which `cluster init` no longer prints again. If 0.2.0 or earlier formed the cluster, replace its first token, which follows from the nodes' secret.
- Give `read` on `*` to any token that reads rows, sizes or loads from the metrics, `status` or the console.
- A job that drops and creates a table, and then repeats a write under the same key, needs a new key.
- In a table without a key, the same rows under a new `Idempotency-Key` are now added. `_digest` is printed as a string.
- In a table with a key, do not load again a file whose key is now read otherwise: CSV under a header such as `"id", "name"`, and Parquet with round floats in a string column or with Spark's times under `--timezone`.
- Let the Python client's writes finish before you upgrade it: a keyed insert of the old client gets `key_reused` when the new one repeats it. It now sends a `Decimal` as a number, and needs `decimal_mark="point"` for text such as `"1,085"`.
- After a rebuild, a client sends the commas between the strings of a list bare, and a lone string with a comma as `a%2Cb,`.

### Before 50e48d5

- Leave room on each disk for [key files](../docs/internals/storage.md), about 6 bytes a row.
- Run `chmod 600` on each `node.key`. If `memory` was set below what a node has, raise it, because it now covers functions too.
- Give `--no-tls`, `no_tls=True` or `TALLYHOST_NO_TLS=1` to commands and Python clients that use `http://` off loopback.

## What could have been wrong in earlier releases

Results that were stored under an idempotency key stay as they were. A fault of the SDK stays in a service until it is built again.

| Fixed in | Answers | Data | Secrets and erasure |
|---|---|---|---|
| 0.6.0 | The span between two times finer than a microsecond | A load that spanned a drop of its table, or went through a gateway that answered by itself. Nulls, if you pasted the advice `--null=\N`. Quotes under `--backslashes=escape`. History that was filled in after a restore. The Python client's `Refused` for a write that had been made | After a rescue, a new principal could get a forgotten one's results |
| 0.5.0 | Joins through a standard container. Filters that a null turned off in a later round. `atoi` and `value_or` beyond 32 bits. Members that `TH_FIELDS` missed. The Python client's keys that were enums or times | Half a last line of a file that was still being written. Files of one column under `--backslashes=escape`. A deletion that raced a load. Writes that were sent again after a restore. A rescue from a disk that had missed a move | Rights that were narrowed after a rescue. Rows and results that a purge left in copies of replicas |
| 0.4.0 | `.keys()` over two tables with like-named keys. Times finer than a microsecond. `strtol` beyond 32 bits. Calls behind a proxy that decodes paths | A drop or a shorter retention that got `503` and applied later. Separate `declare-lost` commands. Rows of only spaces. Parquet's NaN in a string column | A token that was revoked after a rescue. A gateway's own `200` passed for a revocation |
| 0.3.0 | Numbers that the SDK cut or wrapped. References into a tally or `Map`. A second loop over an input. One name defined in two files. Loops with shifts of 8 or 16 bits. `Min<double>` and `Max<double>` of integers, `quantile(50)` and quantiles of times. A route shadowed by one with a `{name}`. A Python client shared by threads. The payments example's exact percentile | Two tables with the same rows and different `partition_by` could swap key files; compare them. A node on another's folder, or on an old copy of its own. A restore that was run again after a bad byte could double rows; restore anew. Files that start alike, lines of totals, second headers, escapes and Delta folders | Revoked tokens on replaced machines. `--admin=` made an admin; check `principal list` and `token list`. A module could read a few bytes of the node's memory, and perhaps leave the sandbox. A purge left filter values and key files; purge again |
| b4b186c | A read could show a write absent that then appeared | An acknowledged write, if a leader came back on an old disk while its group replaced a replica | |
| 50e48d5 | Tallies and tops filled by `add(keys, values)` with dd4aff7's SDK. Repeated calls after a restore. Tops by `Min`. Lists of strings with encoded commas. A `Lookup`, `Map` or `LocalTop` by another key than the partition's | Retried changes that applied again later. Expiry by wrong clocks. Keys and types that `--propose-schema` invented, Parquet's large floats and UUIDs, and decimal commas in files over 8 MiB; load such files into a new table | Any caller saw counts of rows |
| dd4aff7 | | A node that had run on a copy of its folder. Damaged results in copies and backups | A new cluster took the first token of an earlier one with the same secret |
| 0.2.0 | A cut-off node could run a replaced version of a service | A late piece of a load could bring back deleted rows | A restore brought back revoked tokens |
