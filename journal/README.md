# Journal

Why things are as they are: each problem, the options with their figures, and what failed. The figures are those of the
code at the time; the current ones are in [docs/performance.md](../docs/performance.md). The *starting design* is the
outline that was written before the code.

[bugs/](bugs/README.md) has one file for each bug that was known at b4b186c or found since. The testers that it names are models.

| Calls | Decides |
|---|---|
| [waves.md](waves.md) | how calls share their messages to hosts |
| [relays.md](relays.md) | a tree that merges on the way up, its fence, and the tail on 300 machines |
| [relay-turns.md](relay-turns.md) | a relay for each wave, slowing down for one swamped host, and why builds use no profile |
| [year-on-fifty.md](year-on-fifty.md) | what 6.7 billion rows on 50 machines showed |
| [scheduling.md](scheduling.md) | how routes share workers, and when a call is refused |
| [overload.md](overload.md) | surviving clients that retry at once |
| [admission.md](admission.md) | one window for each flow in place of the layered rules, and the simulator's costs |
| [neighbours.md](neighbours.md) | one account of memory, dear work on its own threads, answers in pieces, gentle rebuilds |
| [fence.md](fence.md) | a quorum round, against leases and witnesses |
| [top-k.md](top-k.md) | exact rankings without sending whole tallies |
| [top-k-one-round.md](top-k-one-round.md) | rankings through relays, and forecasts that save the later rounds |
| [partials.md](partials.md) | one format for all partials, and the SDK's hash tables |
| [avoiding-work.md](avoiding-work.md) | building on the cached partials of recent calls |
| [table-copies.md](table-copies.md) | a host-wide copy of recent rows, partials for thresholds, what to evict, replaces and deletes, and why shared scans lost |
| [slices.md](slices.md) | reuse for windows of any length, and how it stays fresh |
| [one-pass.md](one-pass.md) | making the slices of many families at once, and what else a cold host spent its time on |
| [updates.md](updates.md) | where a partial row is made whole, and the rules of versions |
| [short-windows.md](short-windows.md) | pages and bands, and why the table copies stay |
| [stored-tree.md](stored-tree.md) | one stored tree of slices in place of table copies, pages and bands |
| [rosters.md](rosters.md) | short windows with any threshold, from flat running totals |
| [many-partitions.md](many-partitions.md) | why `recent` had doubled its memory, its profile on twelve nodes, and sheets for lists, which lost |
| [whole-tallies.md](whole-tallies.md) | a base and a patch for the tallies that rankings need whole |
| [making-slices.md](making-slices.md) | one pass for all families, memory as a cache of the files, and who pays for building |
| [hot-partition.md](hot-partition.md) | why the busiest partition never became warm, and one rule for sorting blocks apart |
| [true-host.md](true-host.md) | why followed partitions took a host's core and memory, and how background work yields |
| [first-scans.md](first-scans.md) | what a new question pays for strings, pairs and groups |
| [string-keys.md](string-keys.md) | one lexicon for the strings of many blocks, so that tops of them go by codes |
| [many-filters.md](many-filters.md) | a grain for each family, chains of hundreds of thresholds, and why 500 filters and flat keys still miss |
| [rankings.md](rankings.md) | rankings that no bound proves, and the merge that hosts share |
| [several-windows.md](several-windows.md) | windows of one snapshot, the latest rows and calendars |
| [reference-tables.md](reference-tables.md) | grouping by a column of another table |
| [cheap-gateway.md](cheap-gateway.md) | what a call costs a gateway, and batches between threads |
| [result-store.md](result-store.md) | a day of results and a month of keys, and catching up |
| [publication.md](publication.md) | storing results, and expiring them by two marks |

| User code | Decides |
|---|---|
| [sandbox.md](sandbox.md) | stopping, resetting and compiling guests |
| [shapes.md](shapes.md) | how `row`, `key` and `partition` are spelled |
| [row-barrier.md](row-barrier.md) | holding a function to keeping no state |
| [adding-up.md](adding-up.md) | adding up on the host |
| [row-digest.md](row-digest.md) | which deploys keep their slices |
| [arguments.md](arguments.md) | fine times, absent arguments and the standard library |
| [wrong-answers.md](wrong-answers.md) | four wrong answers and their causes, audits of shortcuts, and assertions that refuse a call |
| [slips.md](slips.md) | how a wrong join key, a kept `Text` or a null pointer is refused, and what the checks cost |
| [sdk-checks.md](sdk-checks.md) | what the SDK checks at each door, and what that costs |
| [absent-arguments.md](absent-arguments.md) | telling an absent argument from a null |
| [join-trial.md](join-trial.md) | finding a wrong join by running it on made-up rows |
| [rare-rows.md](rare-rows.md) | marks that are wrong only on rare rows, and what no check can catch |
| [deploy-floor.md](deploy-floor.md) | making an acknowledged deploy hold on nodes that missed it |
| [activation.md](activation.md) | warming a new version without waiting for dead nodes |

| Rows | Decides |
|---|---|
| [row-layout.md](row-layout.md) | blocks sorted by time, and cached by key as well |
| [scan-speed.md](scan-speed.md) | where a scan's cache misses were |
| [keyed-scans.md](keyed-scans.md) | what a list of keys costs, warm and cold |
| [order-cost.md](order-cost.md) | the fixed cost of an order, pages that need no reset, and a chunk's extremes |
| [cold-edges.md](cold-edges.md) | pages of old blocks without a new format, what the row cache evicts, and stragglers |
| [long-lists.md](long-lists.md) | lists of keys over long windows: key files against a row index and against blocks alone |
| [sums-by-key.md](sums-by-key.md) | kept sums of busy keys, and indexes on further columns |
| [finding-rows.md](finding-rows.md) | finding old and random primary keys, and write ids |
| [loading.md](loading.md) | what held a bulk load back, and compaction that fell behind |
| [erasure.md](erasure.md) | taking deleted rows off the disks |
| [erasure-on-a-full-disk.md](erasure-on-a-full-disk.md) | a replica that gives up its files |
| [versioned-deletes.md](versioned-deletes.md) | keeping the versions of deleted rows |
| [repartitioning.md](repartitioning.md) | a restore into another number of partitions, and what is not a row |
| [upgrades.md](upgrades.md) | levels, and how two releases run side by side |
| [sources.md](sources.md) | knowing a row by its source and position |
| [alike-logs.md](alike-logs.md) | telling logs apart that open with the same rows |
| [follow.md](follow.md) | following a log exactly once |
| [export.md](export.md) | getting a table out |
| [sql.md](sql.md) | asking in SQL without a compiler or a second engine |
| [input-formats.md](input-formats.md) | one parser that stores the exact value or refuses |
| [sources-of-rows.md](sources-of-rows.md) | telling two files apart in a table without a key |

| Replication and the cluster | Decides |
|---|---|
| [log.md](log.md) | atomic batches, dropping segments, and the proof of a whole disk |
| [replication.md](replication.md) | heartbeats, snapshots and cutting the log |
| [small-writes.md](small-writes.md) | spare followers, shared syncs and batched applying |
| [failover.md](failover.md) | fitting an election inside a call's deadline |
| [failover-under-load.md](failover-under-load.md) | not refusing calls during a failover |
| [failover-at-peak.md](failover-at-peak.md) | stalls, stutters and a want of CPU: when a silent host is given up |
| [rehearsal.md](rehearsal.md) | keeping a planned successor warm with a sample of the orders |
| [dear-moves.md](dear-moves.md) | moves of leaders that cost more than they gain, and a log that outran a copy |
| [retry-storms.md](retry-storms.md) | holding, pacing and connections under instant retries |
| [standbys.md](standbys.md) | a follower that leads nothing, so that it can take the busiest partition over |
| [zone-loss.md](zone-loss.md) | where the time went when a zone was lost; detours around cut links |
| [old-disks.md](old-disks.md) | what the rule of doubt and floor needed besides |
| [doubt-and-swaps.md](doubt-and-swaps.md) | whom doubt asks, moves by joint consensus, and the rescue from one disk |
| [waiting-for-the-operator.md](waiting-for-the-operator.md) | old copies and clones that no node can recognise |
| [what-a-rescue-forgets.md](what-a-rescue-forgets.md) | ids, columns and disks after the catalog went back |
| [catalog-changes.md](catalog-changes.md) | late changes, and a catalog that went back in time |
| [stale-commands.md](stale-commands.md) | keys on changes, deadlines across pauses, paced expiry, and the lease on tokens |
| [crash-loops.md](crash-loops.md) | wide writes, results that fill the disk, and new addresses |
| [formation.md](formation.md) | forming and joining without ever making a second cluster |
| [balance.md](balance.md) | choosing leaders by load, resizing without misses, and cold starts |
| [resizing.md](resizing.md) | why one-core hosts missed calls while a cluster grew and shrank |
| [placement.md](placement.md) | where replicas and leaders go |
| [archive.md](archive.md) | one cut through all logs, and restoring to a time |
| [backup.md](backup.md) | online backup, and restoring into a new cluster |
| [time-after-a-restore.md](time-after-a-restore.md) | expiry while writes are sent again after a restore |
| [backup-holds.md](backup-holds.md) | saving each partition as it was at a backup's start |
| [transport.md](transport.md) | the loop, sockets, threads and the allocator |

| Testing | Holds |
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
| [What the fixes of 0.8.0 cost](cost-of-0.8.md) | Nothing that shows at 2,000 calls a second |
| [promise-check.md](promise-check.md) | the independent check of the promises, and each of its runs |
| [promise-check-0.3.md](promise-check-0.3.md) | the 77 promises, and their verdicts before and after the fixes of 0.3.0 |
| [promise-check-0.4.md](promise-check-0.4.md) | the same for 0.4.0 |
| [promise-check-0.5.md](promise-check-0.5.md) | the same for 0.5.0 |
| [promise-check-0.6.md](promise-check-0.6.md) | the same for 0.6.0 |
| [promise-check-0.7.md](promise-check-0.7.md) | the same for 0.7.0 |
| [promise-check-0.8.md](promise-check-0.8.md) | each promise, and its verdict during the fixes of 0.8.0 |
| [weakened-checks.md](weakened-checks.md) | tests and promises that had become weaker, each with its verdict |
| [cost-of-0.3.md](cost-of-0.3.md) | both mixes before and after the fixes of 0.3.0 |
| [cost-of-0.4.md](cost-of-0.4.md) | the same for 0.4.0 |
| [cost-of-0.5.md](cost-of-0.5.md) | the same for 0.5.0 |
| [cost-of-0.6.md](cost-of-0.6.md) | the same for 0.6.0 |
| [host-profile.md](host-profile.md) | where a host on the stored tree spends its time |
| [edges.md](edges.md) | a budget for each class of `history`, and what made the edges of windows cheaper |
| [fresh-windows.md](fresh-windows.md) | the roofline of a window without a kept sum, shortlists of keys, and why finer leaves did not pay |
| [ladders.md](ladders.md) | prefix sums for the blocks that windows cut, and why compiling by a profile gained little |
| [tops-across-hosts.md](tops-across-hosts.md) | how often 50 hosts need a later round for a top, and what now spares it |
| [figures-of-0.7.md](figures-of-0.7.md) | every run behind the published figures: goodputs, peers, the archive, `follow` and SQL |
| [earlier-runs.md](earlier-runs.md) | the figures of earlier releases |
| [bursts.md](bursts.md) | how long bursts of writes and calls linger, with two nodes of five paused |
| [void-run.md](void-run.md) | a benchmark run with 26 wrong sums, and what is known of their cause |
| [bugs-fault-run.md](bugs-fault-run.md) | bugs that the fault run found, and the planted ones that it catches |
| [bugs-replica.md](bugs-replica.md) | bugs that fault tests found in replication |
| [bugs-cluster.md](bugs-cluster.md) | bugs that tests found in the catalog and cluster |
