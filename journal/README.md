# Journal

Why things are as they are: each problem, the options with their figures, and what failed. The figures are those of the
code at the time; the current ones are in [docs/performance.md](../docs/performance.md). The *starting design* is the
outline that was written before the code. A decision that has been replaced stays here as it was written, and the last table lists records, which decide nothing.
The [glossary](../docs/glossary.md#words-of-the-code) explains the words that the manual does not use.

[bugs/](bugs/README.md) has one file for each bug that was known at b4b186c or found since. The testers that it names are models.

| Calls | Decides | State |
|---|---|---|
| [waves.md](waves.md) | how calls share their messages to hosts | Current |
| [relays.md](relays.md) | a tree that merges on the way up, its fence, and the tail on 300 machines | Current |
| [relay-turns.md](relay-turns.md) | a relay for each wave, slowing down for one swamped host, and why builds use no profile | Current |
| [year-on-300.md](year-on-300.md) | where the time goes with 40 billion rows on 300 machines, and the promises at that size | Current |
| [month-on-300.md](month-on-300.md) | the same with a month of rows, which fits the hosts' memory | Current |
| [where-the-time-goes.md](where-the-time-goes.md) | the same for 0.9.0, with all 40 billion rows | Replaced by [year-on-300.md](year-on-300.md) |
| [first-full-size-run.md](first-full-size-run.md) | the same before lending, witnesses and riding writes | Replaced by [where-the-time-goes.md](where-the-time-goes.md) |
| [messages-on-a-host.md](messages-on-a-host.md) | where a real host's core goes, and waves that carry the fence and small writes | Current |
| [fewer-messages.md](fewer-messages.md) | a gateway's cost for each part, heartbeats at half pace, and a cut that heals link by link | Current |
| [after-a-spell.md](after-a-spell.md) | why misses outlasted a slow host; the window's return, and a gateway whose loop is full | Current, but for that gateway's hand-over: its code is in 0ba8c4ba |
| [year-on-fifty.md](year-on-fifty.md) | what 6.7 billion rows on 50 machines showed | Replaced by [where-the-time-goes.md](where-the-time-goes.md) |
| [earlier-fleets.md](earlier-fleets.md) | short windows on 12 to 1,000 nodes, before 0.3.0 | Replaced by [where-the-time-goes.md](where-the-time-goes.md) |
| [scheduling.md](scheduling.md) | how routes share workers, and when a call is refused | Replaced by [one-admission.md](one-admission.md) and [shapes.md](shapes.md) |
| [overload.md](overload.md) | surviving clients that retry at once | Replaced by [admission.md](admission.md) |
| [admission.md](admission.md) | one window for each flow in place of the layered rules, and the simulator's costs | Replaced by [one-admission.md](one-admission.md) |
| [neighbours.md](neighbours.md) | one account of memory, expensive work on its own threads, answers in pieces, gentle rebuilds | Current |
| [fence.md](fence.md) | a quorum round, against leases and witnesses | Current |
| [one-version-for-a-call.md](one-version-for-a-call.md) | one version of each partition for all plans of a call | Current |
| [leases-of-a-call.md](leases-of-a-call.md) | counting the memory of merges and joins | Current |
| [top-k.md](top-k.md) | exact rankings without sending whole tallies | Current |
| [top-k-one-round.md](top-k-one-round.md) | rankings through relays, and forecasts that save the later rounds | Current |
| [partials.md](partials.md) | one format for all partials, and the SDK's hash tables | Current |
| [avoiding-work.md](avoiding-work.md) | building on the cached partials of recent calls | Replaced by [stored-tree.md](stored-tree.md) |
| [table-copies.md](table-copies.md) | a host-wide copy of recent rows, partials for thresholds, what to evict, replaces and deletes, and why shared scans lost | Replaced by [stored-tree.md](stored-tree.md) |
| [slices.md](slices.md) | reuse for windows of any length, and how it stays fresh | Replaced by [stored-tree.md](stored-tree.md) |
| [one-pass.md](one-pass.md) | making the slices of many families at once, and what else a cold host spent its time on | Replaced by [making-slices.md](making-slices.md) |
| [updates.md](updates.md) | where a partial row is made whole, and the rules of versions | Current |
| [short-windows.md](short-windows.md) | pages and bands, and why the table copies stay | Replaced by [stored-tree.md](stored-tree.md) and [rosters.md](rosters.md) |
| [stored-tree.md](stored-tree.md) | one stored tree of slices in place of table copies, pages and bands | Replaced by [stored-sums.md](stored-sums.md); the code is in 8646e1e2 |
| [rosters.md](rosters.md) | short windows with any threshold, from flat running totals | Replaced by [recent-rows.md](recent-rows.md); the code is in 8646e1e2 |
| [many-partitions.md](many-partitions.md) | why `recent` had doubled its memory, its profile on twelve nodes, and sheets for lists, which lost | Replaced by [recent-rows.md](recent-rows.md); the code is in 8646e1e2 |
| [whole-tallies.md](whole-tallies.md) | a base and a patch for the tallies that rankings need whole | Current, with [large-tallies.md](large-tallies.md) |
| [making-slices.md](making-slices.md) | one pass for all families, memory as a cache of the files, and who pays for building | Replaced by [stored-sums.md](stored-sums.md); the code is in 8646e1e2 |
| [edges.md](edges.md) | a budget for each class of `history`, and what made the edges of windows cheaper | Replaced by [stored-sums.md](stored-sums.md); the code is in 8646e1e2 |
| [fresh-windows.md](fresh-windows.md) | the roofline of a window without a kept sum, shortlists of keys, and why finer leaves did not pay | Replaced by [stored-sums.md](stored-sums.md); the code is in 8646e1e2 |
| [ladders.md](ladders.md) | prefix sums for the blocks that windows cut, and why compiling by a profile gained little | Replaced by [stored-sums.md](stored-sums.md); the code is in 8646e1e2 |
| [tops-across-hosts.md](tops-across-hosts.md) | how often 50 hosts need a later round for a top, and what now spares it | Replaced by [watched-keys.md](watched-keys.md); the code is in 8646e1e2 |
| [stored-sums.md](stored-sums.md) | prefix sums that are used where they lie | Current |
| [one-read-path.md](one-read-path.md) | deleting the slices, what had to stay, and sums during an upgrade | Current |
| [sums-of-churning-blocks.md](sums-of-churning-blocks.md) | what a follower makes while its blocks are still being sorted | Current |
| [recent-rows.md](recent-rows.md) | one copy of recent rows for a host with many small partitions | Current |
| [watched-keys.md](watched-keys.md) | proving tops from one list of keys and hashed buckets | Current |
| [large-tallies.md](large-tallies.md) | stored sums for flat tops and other rankings that no bound proves | Current |
| [variants-on-sums.md](variants-on-sums.md) | every variant on stored sums: the busiest partition, strings, 500 filters and edits | Current |
| [cold-hosts.md](cold-hosts.md) | what a host without sums or key files spends, and large series on demand | Current |
| [edited-filters.md](edited-filters.md) | coarse sums first for a new filter, steps where windows end, and what keeps reports late | Current |
| [menu.md](menu.md) | who chooses the filters that have sums, and how replicas keep them | Current |
| [background-work.md](background-work.md) | one budget for all that can wait, and memory lost in huge pages | Current |
| [widened-windows.md](widened-windows.md) | a host that borrows a partition adds up only that one | Current |
| [opened-buckets.md](opened-buckets.md) | opened keys that stay with a window, and guesses that spare a top its second run | Current |
| [kept-windows.md](kept-windows.md) | moving a window's sums by the rows that differ, and what a first reading still costs | Current |
| [batches-and-slow-disks.md](batches-and-slow-disks.md) | like calls in a row, cheaper lists, and a slow disk that holds up only its own calls | Current |
| [waiting-for-memory.md](waiting-for-memory.md) | fewer rows and bytes for each subrequest, overlapped cache misses, and cheaper parking | Current |
| [cost-of-an-order.md](cost-of-an-order.md) | what stored sums keep in memory, finer steps, and one run of a function for all filters | Current |
| [edges-and-dead-rows.md](edges-and-dead-rows.md) | from the sums of blocks to the fenced version | Current |
| [hot-partition.md](hot-partition.md) | why the busiest partition never became warm, and one rule for sorting blocks apart | Current, but for making slices: see [stored-sums.md](stored-sums.md) |
| [true-host.md](true-host.md) | why followed partitions took a host's core and memory, and how background work yields | Replaced by [background-work.md](background-work.md) and [stored-sums.md](stored-sums.md) |
| [first-scans.md](first-scans.md) | what a new question pays for strings, pairs and groups | Current |
| [string-keys.md](string-keys.md) | one lexicon for the strings of many blocks, so that tops of them go by codes | Current, but for slices: see [variants-on-sums.md](variants-on-sums.md) |
| [many-filters.md](many-filters.md) | a grain for each family, chains of hundreds of thresholds, and why 500 filters and flat keys still miss | Replaced by [stored-sums.md](stored-sums.md); the code is in 8646e1e2 |
| [rankings.md](rankings.md) | rankings that no bound proves, and the merge that hosts share | Current, but for slices: see [large-tallies.md](large-tallies.md) |
| [several-windows.md](several-windows.md) | windows of one snapshot, the latest rows and calendars | Current |
| [reference-tables.md](reference-tables.md) | grouping by a column of another table | Current |
| [cheap-gateway.md](cheap-gateway.md) | what a call costs a gateway, and batches between threads | Current |
| [result-store.md](result-store.md) | a day of results and a month of keys, and catching up | Current |
| [publication.md](publication.md) | storing results, and expiring them by two marks | Current |

| User code | Decides | State |
|---|---|---|
| [sandbox.md](sandbox.md) | stopping, resetting and compiling guests | Current |
| [shapes.md](shapes.md) | how `row`, `key` and `partition` are spelled | Current |
| [row-barrier.md](row-barrier.md) | holding a function to keeping no state | Current |
| [adding-up.md](adding-up.md) | adding up on the host | Current |
| [row-digest.md](row-digest.md) | which deploys keep their sums | Current |
| [arguments.md](arguments.md) | fine times, absent arguments and the standard library | Current |
| [wrong-answers.md](wrong-answers.md) | four wrong answers and their causes, audits of shortcuts, and assertions that refuse a call | Current, but for the audits of marks: see [row-barrier.md](row-barrier.md) |
| [slips.md](slips.md) | how a wrong join key, a kept `Text` or a null pointer is refused, and what the checks cost | Current, but for joins and lists of keys: see [shapes.md](shapes.md) |
| [sdk-checks.md](sdk-checks.md) | what the SDK checks at each door, and what that costs | Current, but for the library's conversions: see [arguments.md](arguments.md), [narrow-longs.md](narrow-longs.md) |
| [absent-arguments.md](absent-arguments.md) | telling an absent argument from a null | Replaced by [arguments.md](arguments.md) |
| [join-trial.md](join-trial.md) | finding a wrong join by running it on made-up rows | Replaced by [shapes.md](shapes.md) |
| [rare-rows.md](rare-rows.md) | marks that are wrong only on rare rows, and what no check can catch | Replaced by [shapes.md](shapes.md) and [adding-up.md](adding-up.md) |
| [deploy-floor.md](deploy-floor.md) | making an acknowledged deploy hold on nodes that missed it | Current |
| [activation.md](activation.md) | warming a new version without waiting for dead nodes | Current |
| [narrow-longs.md](narrow-longs.md) | what a 32-bit `long` would cut, and what still wraps | Current |
| [path-values.md](path-values.md) | what a path may bind, so that no proxy changes it | Current |
| [earlier-sdks.md](earlier-sdks.md) | refusing services of earlier SDKs, without an outage | Current |

| Rows | Decides | State |
|---|---|---|
| [row-layout.md](row-layout.md) | blocks sorted by time, and cached by key as well | Current |
| [scan-speed.md](scan-speed.md) | where a scan's cache misses were | Current |
| [scan-kernels.md](scan-kernels.md) | decoding, selecting and adding up with vectors | Current |
| [one-sorted-run.md](one-sorted-run.md) | compaction that leaves few blocks over any time | Current |
| [keyed-scans.md](keyed-scans.md) | what a list of keys costs, warm and cold | Current |
| [order-cost.md](order-cost.md) | the fixed cost of an order, pages that need no reset, and a chunk's extremes | Current |
| [cold-edges.md](cold-edges.md) | pages of old blocks without a new format, what the row cache evicts, and stragglers | Current, but for slices: see [edges-and-dead-rows.md](edges-and-dead-rows.md) |
| [long-lists.md](long-lists.md) | lists of keys over long windows: key files against a row index and against blocks alone | Current |
| [sums-by-key.md](sums-by-key.md) | kept sums of busy keys, and indexes on further columns | Current |
| [finding-rows.md](finding-rows.md) | finding old and random primary keys, and write ids | Current |
| [loading.md](loading.md) | what held a bulk load back, and compaction that fell behind | Current |
| [erasure.md](erasure.md) | taking deleted rows off the disks | Current |
| [erasure-on-a-full-disk.md](erasure-on-a-full-disk.md) | a replica that gives up its files | Current |
| [versioned-deletes.md](versioned-deletes.md) | keeping the versions of deleted rows | Current |
| [repartitioning.md](repartitioning.md) | a restore into another number of partitions, and what is not a row | Current |
| [upgrades.md](upgrades.md) | levels, and how two releases run side by side | Current, but for level 1: see [staging.md](staging.md) |
| [sources.md](sources.md) | knowing a row by its source and position | Current, but for changed and copied files: see [a-name-is-one-file.md](a-name-is-one-file.md) |
| [alike-logs.md](alike-logs.md) | telling logs apart that open with the same rows | Replaced by [a-name-is-one-file.md](a-name-is-one-file.md) |
| [follow.md](follow.md) | following a log exactly once | Current, but for moves, orders, copies and folders: see [one-order-for-a-topic.md](one-order-for-a-topic.md), [postgres-copies.md](postgres-copies.md), [followed-folders.md](followed-folders.md) |
| [export.md](export.md) | getting a table out | Current |
| [sql.md](sql.md) | asking in SQL without a compiler or a second engine | Current, but for [quotients](exact-quotients.md) and [the plan](relational-tree.md) |
| [relational-tree.md](relational-tree.md) | joins, windows and rows above the stages | Current |
| [postgres-protocol.md](postgres-protocol.md) | serving PostgreSQL's clients through the path of a call | Current |
| [sql-functions.md](sql-functions.md) | zones, strings, wide numbers, percentiles and distinct counts | Current, but for [distinct counts](sql-for-tools.md#distinct-values) |
| [sql-for-tools.md](sql-for-tools.md) | PostgreSQL's catalog, dependent subqueries, distinct counts in a shuffle, and a query's reuse | Current, but for [speed](sql-speed.md) |
| [sql-zeros.md](sql-zeros.md) | keeping the sign of a float's zero, and the long comparison with DuckDB | Current |
| [sql-speed.md](sql-speed.md) | a risk team's SQL beside DuckDB, and the first rows of a table | Current |
| [travelling-quotients.md](travelling-quotients.md) | quotients that stay exact as keys and columns | Current, but for [sums](sums-of-quotients.md) |
| [sums-of-quotients.md](sums-of-quotients.md) | sums by divisor, and fractions that carry their error | Current |
| [types-of-statements.md](types-of-statements.md) | types that go by types, and never by values | Current |
| [exact-quotients.md](exact-quotients.md) | rounding and comparing a quotient by its exact value | Current |
| [input-formats.md](input-formats.md) | one parser that stores the exact value or refuses | Current |
| [sources-of-rows.md](sources-of-rows.md) | telling two files apart in a table without a key | Replaced by [sources.md](sources.md) |
| [postgres-proofs.md](postgres-proofs.md) | proving that a change of the catalog left the rows alone | Replaced by [postgres-copies.md](postgres-copies.md) |
| [staging.md](staging.md) | replacing a table's rows by a stage and a swap, and the end of level 1 | Current |
| [fences-and-turns.md](fences-and-turns.md) | what the nodes enforce for stages, mirrors, rescues and racing loads | Current |
| [a-name-is-one-file.md](a-name-is-one-file.md) | knowing a file by its name, and closing tables after a rescue | Current |
| [followed-folders.md](followed-folders.md) | what the follower of a folder decides | Current |
| [delta-mirrors.md](delta-mirrors.md) | mirroring a Delta table whole | Current |
| [postgres-copies.md](postgres-copies.md) | one hash of PostgreSQL's catalog, and a new copy on doubt | Current |
| [one-order-for-a-topic.md](one-order-for-a-topic.md) | offsets or versions for a topic, and only whole rows | Current |

| Replication and the cluster | Decides | State |
|---|---|---|
| [log.md](log.md) | atomic batches, dropping segments, and the proof of a whole disk | Current |
| [replication.md](replication.md) | heartbeats, snapshots and cutting the log | Current |
| [small-writes.md](small-writes.md) | spare followers, shared syncs and batched applying | Current |
| [failover.md](failover.md) | fitting an election inside a call's deadline | Current |
| [failover-under-load.md](failover-under-load.md) | not refusing calls during a failover | Replaced by [one-admission.md](one-admission.md) |
| [failover-at-peak.md](failover-at-peak.md) | stalls, stutters and a want of CPU: when a silent host is given up | Current |
| [rehearsal.md](rehearsal.md) | keeping a planned successor warm with a sample of the orders | Replaced by [stored-sums.md](stored-sums.md); the code is in 8646e1e2 |
| [dear-moves.md](dear-moves.md) | moves of leaders that cost more than they gain, and a log that outran a copy | Replaced by [lending.md](lending.md), but for the log |
| [retry-storms.md](retry-storms.md) | holding, pacing and connections under instant retries | Replaced by [one-admission.md](one-admission.md) |
| [one-admission.md](one-admission.md) | one window for all principals, one order of work, held refusals, and fences beside a load | Current |
| [repeats-and-loops.md](repeats-and-loops.md) | routes that loop, clients that repeat, a modest principal, and the pace of a load | Current |
| [standbys.md](standbys.md) | a follower that leads nothing, so that it can take the busiest partition over | Current, but for rehearsals: see [stored-sums.md](stored-sums.md) |
| [zone-loss.md](zone-loss.md) | where the time went when a zone was lost; detours around cut links | Current |
| [old-disks.md](old-disks.md) | what the rule of doubt and floor needed besides | Current, but for promotions: see [doubt-and-swaps.md](doubt-and-swaps.md) |
| [doubt-and-swaps.md](doubt-and-swaps.md) | whom doubt asks, moves by joint consensus, and the rescue from one disk | Current |
| [waiting-for-the-operator.md](waiting-for-the-operator.md) | old copies and clones that no node can recognise | Current |
| [what-a-rescue-forgets.md](what-a-rescue-forgets.md) | ids, columns and disks after the catalog went back | Current |
| [catalog-changes.md](catalog-changes.md) | late changes, and a catalog that went back in time | Current |
| [stale-commands.md](stale-commands.md) | keys on changes, deadlines across pauses, paced expiry, and the lease on tokens | Current, but for the status without a lease: see [status-without-a-lease.md](status-without-a-lease.md) |
| [crash-loops.md](crash-loops.md) | wide writes, results that fill the disk, and new addresses | Current |
| [formation.md](formation.md) | forming and joining without ever making a second cluster | Current |
| [balance.md](balance.md) | choosing leaders by load, resizing without misses, and cold starts | Current, but for measured load: see [lending.md](lending.md) |
| [lending.md](lending.md) | slow hosts hand their leaders over, what thrashed on real machines, and faults at the peak | Current, but for the bounds: see [six-peers.md](six-peers.md) |
| [six-peers.md](six-peers.md) | peers from all over the fleet, who may borrow, and chains of loans on real machines | Current |
| [steady-cost.md](steady-cost.md) | what a partition weighs with stored sums, which calls teach the balancer, and successors for a lost zone | Current, but for what teaches the balancer: see [lending.md](lending.md) |
| [resizing.md](resizing.md) | why one-core hosts missed calls while a cluster grew and shrank | Current, but for slices: see [steady-cost.md](steady-cost.md) |
| [placement.md](placement.md) | where replicas and leaders go | Current, but for new clusters of 20 hosts or more: see [six-peers.md](six-peers.md) |
| [archive.md](archive.md) | one cut through all logs, and restoring to a time | Current, but for dates and copied clusters: see [undated-stretches.md](undated-stretches.md), [adopted-folders-and-the-archive.md](adopted-folders-and-the-archive.md) |
| [undated-stretches.md](undated-stretches.md) | refusing times on which too few clocks agreed | Current |
| [adopted-folders-and-the-archive.md](adopted-folders-and-the-archive.md) | keeping a copied cluster out of the original's archive | Current |
| [stages-in-copies-and-purges.md](stages-in-copies-and-purges.md) | stages in backups, archives and purges | Current |
| [status-without-a-lease.md](status-without-a-lease.md) | which tokens open the status while the catalog has no leader | Current |
| [changing-columns.md](changing-columns.md) | renaming, widening and dropping columns without a rewrite, and a replacement's new schema | Current |
| [what-outlasts-a-new-schema.md](what-outlasts-a-new-schema.md) | deleted versions and services across a new schema | Current |
| [asking-the-primary.md](asking-the-primary.md) | how a promotion tells a slow primary from a dead one | Current |
| [promotion-by-what-was-read.md](promotion-by-what-was-read.md) | when a standby may be promoted | Current |
| [standby.md](standby.md) | a second cluster that follows the archive, and its promotion | Current |
| [backup.md](backup.md) | online backup, and restoring into a new cluster | Current, but for sending writes again: see [archive.md](archive.md) |
| [time-after-a-restore.md](time-after-a-restore.md) | expiry while writes are sent again after a restore | Replaced by [archive.md](archive.md) |
| [backup-holds.md](backup-holds.md) | saving each partition as it was at a backup's start | Replaced by [archive.md](archive.md) |
| [transport.md](transport.md) | the loop, sockets, threads and the allocator | Current |

| Testing and measuring | Holds |
|---|---|
| [quick-tests.md](quick-tests.md) | running all tests as one graph |
| [simulation.md](simulation.md) | how the simulator checks answers and replays a seed |
| [differential.md](differential.md) | random services, data and questions against a naive model, what that found, and where it was too weak |
| [history-benchmark.md](history-benchmark.md) | the `history` mix, dd4aff7 and the peers on `share`, and how the oracle checks a year |
| [benchmark-driver.md](benchmark-driver.md) | the benchmark's driver, its oracle and the peers |
| [everyday.md](everyday.md) | unsafe defaults, the commands' costs, and the full-size node |
| [every-feature.md](every-feature.md) | each feature through each interface beside DuckDB, and its gaps |
| [readiness.md](readiness.md) | how a node notices that it is cut off |
| [assumptions.md](assumptions.md) | the code read against RocksDB, OpenSSL, HTTP and the file system, and a second look at the defaults |
| [baseline-comparison.md](baseline-comparison.md) | every run of the first version against the tuned one |
| [class-comparison.md](class-comparison.md) | every probe and hold behind the table of classes and peers |
| [bugs-simulation.md](bugs-simulation.md) | bugs that the simulator found |
| [cost-of-0.7.md](cost-of-0.7.md) | 0.6.0 against the first stored tree and the tuned one, in turn on an idle machine |
| [cost-of-0.8.md](cost-of-0.8.md) | what the fixes of 0.8.0 cost: nothing that shows at 2,000 calls/s |
| [cost-of-0.9.md](cost-of-0.9.md) | the same for staging, the new admission and stored sums |
| [cost-of-0.10.md](cost-of-0.10.md) | the same for the fixes of 0.10.0 |
| [speed-of-0.10.md](speed-of-0.10.md) | a host, its variants and a rack, in turn with 0.9.0 |
| [upgrade-to-level-3.md](upgrade-to-level-3.md) | the upgrade from 0.8.0, tried with the real programs |
| [promise-check.md](promise-check.md) | the independent check of the promises, and each of its runs |
| [promise-check-0.3.md](promise-check-0.3.md) | the 77 promises, and their verdicts before and after the fixes of 0.3.0 |
| [promise-check-0.4.md](promise-check-0.4.md) | the same for 0.4.0 |
| [promise-check-0.5.md](promise-check-0.5.md) | the same for 0.5.0 |
| [promise-check-0.6.md](promise-check-0.6.md) | the same for 0.6.0 |
| [promise-check-0.7.md](promise-check-0.7.md) | the same for 0.7.0 |
| [promise-check-0.8.md](promise-check-0.8.md) | each promise, and its verdict during the fixes of 0.8.0 |
| [promise-check-0.9.md](promise-check-0.9.md) | the same for 0.9.0, with swaps, stored sums, the standby and changes of columns |
| [promise-check-0.10.md](promise-check-0.10.md) | the same for the fixes of 0.10.0, and the tests that changed with them |
| [promise-check-0.10-again.md](promise-check-0.10-again.md) | the same after its later fixes, with a verdict on each promise |
| [tests-that-failed-now-and-then.md](tests-that-failed-now-and-then.md) | their causes, and how often each has passed in a row |
| [weakened-checks.md](weakened-checks.md) | tests and promises that had become weaker, each with its verdict |
| [weakened-promises.md](weakened-promises.md) | what 0.9.0 promised less than 0.8.0, and whether that is restored or a trade |
| [cost-of-0.3.md](cost-of-0.3.md) | both mixes before and after the fixes of 0.3.0 |
| [cost-of-0.4.md](cost-of-0.4.md) | the same for 0.4.0 |
| [cost-of-0.5.md](cost-of-0.5.md) | the same for 0.5.0 |
| [cost-of-0.6.md](cost-of-0.6.md) | the same for 0.6.0 |
| [host-profile.md](host-profile.md) | where a host spends its time, beside the least that it could; cold reads, the scrub and wake-ups |
| [figures-of-0.7.md](figures-of-0.7.md) | every run behind the published figures: goodputs, peers, the archive, `follow` and SQL |
| [earlier-runs.md](earlier-runs.md) | the figures of earlier releases |
| [earlier-releases.md](earlier-releases.md) | the notes and upgrade steps of releases up to 0.8.0 |
| [bursts.md](bursts.md) | how long bursts of writes and calls linger, with two nodes of five paused |
| [void-run.md](void-run.md) | a benchmark run with 26 wrong sums, and what is known of their cause |
| [bugs-fault-run.md](bugs-fault-run.md) | bugs that the fault run found, and the planted ones that it catches |
| [bugs-replica.md](bugs-replica.md) | bugs that fault tests found in replication |
| [bugs-cluster.md](bugs-cluster.md) | bugs that tests found in the catalog and cluster |
