# Bugs

One file for each bug: who found it, how it showed, its cause, the fix, its test, what that cost and what failed. The testers are
models, and none had written the code that it tested. A tester is named by the part that it was given. A file tells of the code at its time, so a test that it names below its status may have gone with its mechanism.

## The losses and wrong answers of 0.8.0

Release 0.8.0 (305858cc) listed 41 bugs that lost data or gave a wrong answer, and three more were found later. A tester that had written none of the fixes read the test of each,
and checked that it has the bug's scenario and asserts on rows, answers or the refusal. It added one test that was missing.

| Rule | Ends |
|---|---|
| [A replacement is staged, then swapped](../staging.md) | half corrected files, and copies that emptied a table |
| [A name is one file](../a-name-is-one-file.md) | rotated logs that lost rows, cut corrections, late pieces and miscounts |
| [A rescue closes each table to its sources](../a-name-is-one-file.md#after-a-rescue) | doubled, revived and missing rows after a rescue |
| A mirror has one writer, and is copied anew on doubt: [PostgreSQL](../postgres-copies.md), [Delta](../delta-mirrors.md) | erased rows of other writers, missed migrations and rewrites, merged keys |
| [Only whole rows, and one order](../one-order-for-a-topic.md) | half transactions, stale long values, and tombstones that erased or revived rows |
| Reading makes no exceptions | round floats, and Delta tables that S3 hides |
| [Level 1 goes](../upgrade-to-level-3.md) | all that 0.8.0 had fixed only from level 2 on |
| [Narrow longs](../narrow-longs.md), [earlier SDKs](../earlier-sdks.md), [paths](../path-values.md), [quotients](../exact-quotients.md) | wrong answers of services and SQL |
| [Undated stretches](../undated-stretches.md), [adopted folders](../adopted-folders-and-the-archive.md) | archives that were misdated or taken over |

- Two rest on the user's word: [a reused name](new-log-passes-for-a-grown-one.md), and [an old series from Spark](old-series-from-spark-is-stored-again.md).
- Two ended because the promise changed: [a reject removes its row](moved-row-vanishes-on-a-later-reject.md), and [one file is corrected in two steps](half-corrected-file-is-counted.md).
- Two leave a limit: a [`size_t`](library-cuts-numbers-to-a-long.md) is what C++ defines for 32 bits, and a node cannot see what [a path](proxy-decodes-the-path.md) was before a proxy.
- 50 tests had an expected failure. 38 now pass under their names, with the right result or a refusal. One became a test of its limit. 11 still fail as expected: five for limits, and six for the refusals, the memory and the disk space below.

| Limit | Test of what does hold |
|---|---|
| A row that moves can be missed or doubled | `test_rows_that_trade_partitions_leave_with_their_transaction`, `test_a_move_waits_for_a_partition_that_is_away` |
| A `key` function may join by another column | `test_a_join_by_another_column_is_right_or_refused[a_card_a_shop]` |
| A reboot beside a gone node waits for the operator | `test_a_group_serves_after_a_reboot_while_one_node_is_gone` |
| A write with a key needs that key's partition | `test_a_write_whose_keys_partition_is_down_stores_nothing_and_may_be_repeated` |
| A rescue may forget the start of an archive | `test_a_rescue_says_that_it_has_left_no_archive` |
| A virtual column stops PostgreSQL's updates | `test_a_virtual_column_in_the_identity_is_refused_unpublished` |

## Open

- [Only a purge shortens an archive](archive-has-no-retention.md)
- [A purge's base stays on a full disk after a change of keeper](base-without-a-head-keeps-the-disk-full.md)
- [A delete that a swap interrupts counts too few rows](delete-across-a-swap-counts-too-few.md)
- [A partition that fails during a swap holds up its whole table](failed-partition-holds-up-a-swap.md)
- [`load` does not cut an update that is too large when whole](load-does-not-cut-an-update.md)
- [A table whose drop a rescue has forgotten gives `500`](forgotten-drop-gives-500.md)
- [A harmless late change stops the follower of a compacted, transactional topic](commit-marker-passes-for-compaction.md)
- [Each migration makes a follower's copy start over](each-migration-cancels-a-copy.md)
- [An empty column's drop, or two moves out of a default partition, stop a follower](empty-column-or-two-moves-stop-a-follower.md)
- [Kafka 4 refuses the follower's SCRAM login](kafka-4-refuses-scram.md)
- [With one node full and another down, some answered keys are not replayed](keys-wait-beside-a-full-and-a-dead-node.md)
- [A gateway was ready before it had its groups back](ready-before-its-groups.md)
- [After a rescue, a file with a rejected row cannot be adopted](rejected-row-blocks-an-adoption.md)
- [A restore reads an archive's logs up to twelve times](restore-reads-the-logs-often.md)
- [A rolling restart of busy hosts misses calls](rolling-restart-misses-calls.md)
- [A row whose ignored field names a column is refused as a header](row-is-taken-for-a-header.md)
- [A topic that begins with a short tombstone stops its first start](short-tombstone-stops-a-first-start.md)
- [Shared machines that slow down make wide calls late](slow-machines-make-calls-late.md)
- [The simulator's seed 56 can pass its 300 CPU-seconds under the address sanitizer](seed-56-outlasts-its-limit.md)

## Fixed in part

- [An array forgets the hours of an interval](array-forgets-the-hours-of-an-interval.md)
- [A cluster with little CPU to spare misses calls for half a minute after a burst of writes](bursts-linger-on-a-starved-cluster.md)
- [A call that ended its node was passed to the next, until its deadline](call-ends-its-coordinators-in-turn.md)
- [Frequent deletes keep a replacement from ever ending](deletes-keep-a-replacement-from-ending.md)
- [After an overload or an outage, an idle cluster refused most calls of each batch](door-stays-shut-for-batches.md)
- [A restored cluster took its original's slot in PostgreSQL](drill-takes-the-originals-slot.md)
- [Equal totals of cut sums fell into different groups](equal-totals-of-cut-sums-differ.md)
- [Many tables in many partitions take memory that nothing counts](idle-tables-outgrow-memory.md)
- [A follower without a spare WAL sender copied without end](copies-without-a-spare-sender.md)
- [A body of 60 MiB for one key takes nodes of 512 MiB past `memory`](large-share-outgrows-a-small-node.md)
- [Deleting a large key on a tight disk stops its partition](large-delete-on-a-tight-disk-stops-its-partition.md)
- [A LIMIT without an order was refused beside a window or a second source](limit-beside-a-window-is-refused.md)
- [The conversion of a `long double` to a `double` stopped compiling, and nothing said so](long-double-no-longer-builds.md)
- [A rounded sum of quotients in many groups was refused](many-groups-of-quotients-are-refused-at-a-half.md)
- [The repeat of a half-stored write of b4b186c is refused though its table has not changed since](needless-stored-in-part.md)
- [A negative `long` is stopped as an overflow, and a cast of a large `size_t` is still negative](negative-long-is-stopped.md)
- [A planned switch leaves a running primary's writes behind if its link has just become congested](planned-switch-leaves-a-slow-primary.md)
- [A restarted connector took a mirror through earlier states](replayed-log-takes-a-mirror-back.md)
- [Three new checks of `load` refuse some right files](small-refusals-of-right-files.md)
- [A sum of quotients was one of floats, and a recursion rounded its quotients](sum-of-quotients-is-a-float.md)
- [A new row with a once deleted key was left out after `TRUNCATE`](truncated-source-lacks-a-deleted-key.md)
- [A writer can count a table's rows](writer-counts-rows.md)

## Limits

- [A function that joins by another column than the partition key is published](key-function-joins-by-another-column.md)
- [A write with a key is refused while an unrelated partition is down](keyed-write-needs-another-partition.md)
- [A call or an export misses or doubles a row that moves between partitions](moving-row-is-missed-or-doubled.md)
- [If one node is gone and another reboots, their groups serve nothing until `declare-lost`](reboot-waits-for-a-dead-node.md)
- [A rescue forgot the archive in silence](rescue-forgets-the-archive-in-silence.md)
- [A follower's publication stops the updates of a table with a virtual column](virtual-column-stops-the-sources-updates.md)

## Fixed

- [A call's 504 comes just before its deadline, and its retry is late](a-504-comes-before-the-deadline.md)
- [A commit marker turns `version_by` off](a-commit-marker-turns-version-by-off.md)
- [A compacted `__deleted` leaves the deleted row in place of its successor](a-compacted-flattened-delete-keeps-its-row.md)
- [A coordinator that has missed a new schema answers by the old one](a-coordinator-answers-by-a-replaced-schema.md)
- [Whoever may read a table can search its dropped columns](a-dropped-column-can-be-searched.md)
- [A flattened delete of Debezium was stored as a row](a-flattened-delete-is-stored-as-a-row.md)
- [The `--timezone` that a follower asked for moved date keys, so updates doubled rows](a-followers-new-zone-moves-keys.md)
- [After a rescue that forgot a swap, calls get `500` and writes `404` until it is recalled](a-forgotten-swap-gives-final-refusals.md)
- [An exported CSV that was loaded through a link kept its apostrophes](a-link-to-an-export-keeps-apostrophes.md)
- [Nothing showed that a node lacked the archive's key](a-missing-key-shows-only-at-a-failover.md)
- [A new column stops a live follower of a compacted, transactional topic](a-new-column-stops-a-transactional-topic.md)
- [After a new schema, a service or a rollback reads another column or order, or gets `500`](a-new-schema-changes-what-a-service-means.md)
- [A new schema drops live rows as stale, and brings deleted ones back](a-new-schema-misplaces-deleted-versions.md)
- [A node that has missed "allow nulls" stores an empty text for a null](a-node-that-missed-a-change-reads-by-the-old-schema.md)
- [A read of a key shows a replaced table's new rows, and a later call the old ones](a-read-shows-new-rows-before-a-call-does.md)
- [A repeated message after a gap lowers a row's version](a-repeat-after-a-gap-lowers-a-version.md)
- [The repeat of an answered delete cancels a replacement](a-repeated-delete-cancels-a-replacement.md)
- [A connector's restart stops the follower of flattened rows](a-repeated-flattened-log-stops-the-follower.md)
- [A write that is acknowledged after another got `409 being_replaced` is undone by the swap](a-replacement-is-announced-before-its-fence.md)
- [Replacing a table leaves no line in the audit log](a-replacement-is-not-audited.md)
- [With a retention, a moved flattened row vanishes in silence](a-retention-hides-a-flattened-move.md)
- [An idle, ended or newly copied source forgets its options](a-source-forgets-its-options.md)
- [A stale repeat lets a placeholder stand for an old text](a-stale-row-ends-the-rejects.md)
- [A keyed write that is first acknowledged after a swap lacks the rows that an earlier try had stored](a-swap-undoes-a-part-of-a-keyed-write.md)
- [The advised `--end` stored a topic twice in a table without a key](a-topic-read-anew-doubles-numbered-rows.md)
- [The Kafka follower stored `1.234` among decimal commas with a decimal point](a-topic-stores-a-doubtful-number.md)
- [A followed truncation keeps the versions of earlier deletes](a-truncation-keeps-the-versions-of-deletes.md)
- [Updates with a placeholder stay bad though the row has come whole](a-whole-row-does-not-end-the-rejects.md)
- [A token with only `write` can put an admin's new schema into effect](a-writer-swaps-in-an-admins-schema.md)
- [A query went on after its client had gone, and a few such starved the later ones](abandoned-query-runs-on.md)
- [Reads whose clients had gone took every place](abandoned-reads-take-every-place.md)
- [A write without a key applied after its client had given it up](abandoned-write-applies-later.md)
- [A voter whose old disk lacks the replica never votes, so a group that needs it has no leader](absent-voter-blocks-election.md)
- [`accept-time` took a time far beyond every node's clock](accept-time-takes-any-time.md)
- [A zone that is added at level 1 doubles rows after going back](added-zone-doubles-after-going-back.md)
- [A later `--timezone` made every text of a time in a key a bad record](added-zone-rejects-every-key.md)
- [After an interrupted rescue, `status` advised a command that was refused](advice-lacks-the-secret-after-an-interrupted-rescue.md)
- [The `declare-lost` that `status` advised was refused](advised-declaration-lacks-the-secret.md)
- [The option that a grown file's new row needed stored its old rows again](advised-option-doubles-a-grown-file.md)
- [Loading again with the option that a refusal names doubles the rows that were stored](advised-option-doubles-rows.md)
- [After the advised `skip`, the later row of a key stays](advised-skip-keeps-later-row.md)
- [An aggregate of outer columns ran in the subquery](aggregate-of-outer-columns.md)
- [All nodes asked all others for a report at one moment, every hour](all-nodes-ask-for-a-report-at-once.md)
- [No row of a table expired while its alteration waited for one partition](alteration-stops-expiry.md)
- [Once a new column takes a renamed one's name, old writers fill the new one](an-old-writer-fills-a-reused-name.md)
- [A zone that no record keeps doubles rows if it is left out](an-unrecorded-zone-is-left-out.md)
- [A good update of Debezium was rejected if the row's old key was bad](an-update-that-mends-a-key-is-rejected.md)
- [After an upgrade, a topic that is made again still loses its first messages](an-upgraded-source-has-no-witness.md)
- [A question about one log makes another new, and doubles its rows](answer-for-one-log-doubles-another.md)
- [An archive that was stopped for a restore and started again has no rows](archive-goes-on-over-a-restore.md)
- [A failover during an outage reset the archive's lag](archive-lag-starts-again-at-a-failover.md)
- [An archive keeps rows that were purged while another ran](archive-misses-a-purge-under-another.md)
- [`archive stop` exited with 0 while the archive lacked confirmed writes](archive-stop-succeeds-without-confirmed-writes.md)
- [`archive stop` waited without bound](archive-stop-waits-without-bound.md)
- [Arrays of floats, decimals and times were refused in binary](arrays-are-refused-in-binary.md)
- [Arrays of times ignored the zone and their casts](arrays-of-times-ignore-the-zone.md)
- [AT TIME ZONE shifted twice, or the wrong way](at-time-zone-shifts-the-wrong-way.md)
- [The audit log kept queries, and a proxy could cache answers](audit-log-and-caches-keep-too-much.md)
- [An average was above the maximum](average-above-the-maximum.md)
- [The steps of a restore erase the old rows that were written after a longer retention](backfill-is-lost-by-the-steps-of-a-restore.md)
- [A backup that a newer program took was no way back from an upgrade](backup-by-a-newer-program.md)
- [A backup dropped the keys of calls that were answered before 0.7.0](backup-drops-call-keys-of-earlier-releases.md)
- [A backup failed if a node had only a few MiB free](backup-fails-on-a-short-disk.md)
- [During a backup, the relief of a short disk ate its whole reserve](backup-lets-rewrites-eat-the-reserve.md)
- [A backup that ran while a table moved to a new one held its rows in neither](backup-over-a-migration.md)
- [A backup that began just before a restore ended well, with only some of the restored rows](backup-over-a-restore.md)
- [A backup ended well without a table's rows, if it was rebuilt beside a scratch table](backup-passes-over-a-rebuilt-table.md)
- [A backup released the log that the archive had yet to read](backup-releases-the-archives-log.md)
- [A backup could save a table's definition from after its rows](backup-saves-a-later-catalog.md)
- [A backup saved narrowed rights without the writes that had used the wider ones](backup-saves-later-rights.md)
- [A backup failed beside a cut link](backup-stops-at-a-cut-link.md)
- [A backup succeeded though S3 had not completed an upload](backup-succeeds-without-an-object.md)
- [Backups starved themselves, each other and repairs, and ended at a second restart](backups-starve.md)
- [A bad sector in the result store or the log was never repaired](bad-sector-is-never-repaired.md)
- [Each erased result rewrote a whole file of the store, and a batch held up checkpoints, writes and stops](batch-of-erasures-rewrites-the-store.md)
- [Each outage of the link throws a standby's backlog away](broken-link-costs-the-backlog.md)
- [Two builds with the same level and other encodings joined each other](builds-of-one-level-misread-each-other.md)
- [Large replies were dropped or taken for silence, and ordered again for ever](burst-of-large-tallies.md)
- [Reading or deleting a busy key decoded all of its key pages at once](busy-key-holds-a-whole-key-file.md)
- [A call that runs for longer than `result_retention` is never answered](call-longer-than-retention-never-answers.md)
- [A call got `503 block_missing` if a block was dropped between its fence and its scan](call-loses-a-dropped-block.md)
- [Calls count a table that `--copy-again` has emptied](calls-count-a-half-copied-table.md)
- [Calls fail for as long as two zones are cut from each other, though both reach the third](calls-fail-beside-a-cut-between-zones.md)
- [After a deploy that got 503, calls went back and forth between versions](calls-swing-between-versions.md)
- [A rescue that did nothing ends the tokens](cancelled-rescue-ends-tokens.md)
- [CASE did not guard a division within a subquery](case-does-not-guard-a-subquery.md)
- [After the rescue from a lost majority, nodes ignored every change](catalog-frozen-after-a-rescue.md)
- [The catalog can outgrow `message_bytes`, and a node on an empty disk then cannot rejoin](catalog-outgrows-a-message.md)
- [A node that caught up lost the results that were published while its copy was made](catch-up-drops-a-result.md)
- [A change just after a rescue of the catalog drops the changes that the survivor had missed](change-overtakes-the-reconcile.md)
- [An update without a version was dropped with a `200`](change-without-a-version-gets-200.md)
- [Calls after a small change of a reference table took nodes past their `memory`](changed-labels-flood-memory.md)
- [A null turned a filter off if the reducer checked its value](checked-null-turns-filter-off.md)
- [One write of chosen ids stopped all wide calls, again after a restart](chosen-ids-collide.md)
- [Guests were handed the node's heap, and the strings of deleted rows](chunks-hold-bytes-of-other-rows.md)
- [The churn test judged a cluster in the middle of a drain](churn-test-judges-half-a-drain.md)
- [A file's claim expired while its first row lived](claim-expires-before-its-row.md)
- [A file that followed a shorter retention is refused when it is sent again](claim-outlives-held-expiry.md)
- [A file's claim still expires before its first row, in two cases](claim-still-expires-before-its-row.md)
- [A wrong clock on the operator's machine lost writes at a restore](clock-of-the-backup-machine.md)
- [`coalesce` of a key was null in a total](coalesce-of-a-key-is-null-in-a-total.md)
- [A float16 that is too coarse for a decimal column is stored](coarse-half-float-is-stored.md)
- [A function that passes `cpu_ms` on blocks that stay cold got `504` for ever](cold-overrun-never-gets-its-verdict.md)
- [A column that a table gained during a load changed the digests of the later pieces](column-gained-during-a-load.md)
- [A column named current_date gave today's date](column-named-current-date.md)
- [`pg_attribute` was refused with about a thousand wide tables](columns-of-many-tables-pass-memory.md)
- [`drain 010` drains node 8, a refused `drain` drains, and exit statuses mislead](commands-break-their-manual.md)
- [Commands stay with a node that is cut off, frozen or not trusted](commands-stay-with-a-bad-node.md)
- [A commit can rest on a new voter that still takes itself for a learner](commit-rests-on-unaware-voter.md)
- [Compaction left a deleted row in a table with versions](compaction-keeps-a-deleted-row.md)
- [A short stop on a compacted topic left rows that the source did not have](compaction-leaves-old-values.md)
- [A compaction of a whole Delta table stops the first load of a partition](compaction-of-a-new-day-is-refused.md)
- [A compacted Delta file that begins with one named source doubles the others](compaction-passes-for-growth.md)
- [After a compaction or an expiry in a Delta table, the load of an appended file is refused](compaction-stops-the-daily-load.md)
- [A compiler that was killed or had no room gave a final `400` or `500`](compilers-fault-is-final.md)
- [A computed interval took the days of a constant beside it](computed-interval-takes-a-constants-days.md)
- [A filter by `flag ? args.country : std::nullopt` passes no row in a reducer](conditional-filter-passes-no-row.md)
- [Three figures of the console did not say what they left out](console-hides-what-it-leaves-out.md)
- [The console misled about stopped followers and dead nodes](console-misleads-about-what-has-stopped.md)
- [The console showed false figures without a warning](console-shows-false-figures.md)
- [The console named times that a deleted archive could not restore](console-vouches-for-a-deleted-archive.md)
- [`row` could not read a constant `Map` at namespace scope](constant-map-traps-in-row.md)
- [A copy of a local cluster wrote into the original's archive](copied-cluster-writes-the-originals-archive.md)
- [A renamed table cannot be copied again after `--end`](copy-again-refused-after-end-and-rename.md)
- [A replica asks departed nodes for a copy, and waits ever longer for each](copy-asks-departed-nodes.md)
- [A copy that started by itself brought erased rows back](copy-brings-erased-rows-back.md)
- [The copy of a truncated log undid that log's last rows](copy-of-a-log-undoes-its-last-rows.md)
- [An old copy of the survivor of a rescue is served](copy-of-a-rescued-node.md)
- [A copy of a result group needs a descriptor for each file](copy-of-results-needs-many-descriptors.md)
- [A truncated log loses its opening if its copy takes the name of another quiet log](copy-under-a-quiet-logs-name.md)
- [With a lower `body_bytes`, a file that loaded could not be corrected](correction-exceeds-body-bytes.md)
- [count(q.*) missed the rows of a subquery with a LEFT JOIN](count-of-a-subquery-misses-rows.md)
- [Two passes are taken for a join if the answer counts their candidates](count-of-candidates-is-taken-for-a-join.md)
- [After a crash, the Kafka follower rejected good updates of a row that had come whole](crash-keeps-a-rejects-mark.md)
- [A node in a crash loop is never replaced](crash-loop-is-never-replaced.md)
- [Of two routes that cross, the later one took over](crossing-routes-change.md)
- [A cursor outlasted a revocation](cursor-outlasts-a-revocation.md)
- [A cursor took a later zone](cursor-takes-a-later-zone.md)
- [While a correction was cut, other commands did not know of its old rows](cut-correction-orphans-old-rows.md)
- [A `declare-lost` that is cut short closes no table and holds no expiry](cut-declaration-closes-no-table.md)
- [An export with a truncated file loads with status 0](cut-export-is-loaded.md)
- [Finishing the killed first load of a keyed file brought erased rows back](cut-keyed-load-revives-erased-rows.md)
- [In some large clusters, one cut link to the catalog's leader still gets a running node given up for dead](cut-link-evicts-a-node-of-a-large-cluster.md)
- [One cut link to the catalog's leader stopped expiry and evicted a healthy node](cut-link-evicts-a-node.md)
- [One cut link stops the repair of a dead node, a drain or a growth, and `status` says to wait](cut-link-stops-repairs-and-drains.md)
- [An abandoned load blocked a change of the number of partitions](cut-load-blocks-repartitioning.md)
- [A file whose load was cut short shares its first rows with the next that starts alike](cut-short-file-shares-its-start.md)
- [Cutting a standing line took goodput below 70% in its worst second](cutting-a-line-takes-all-the-slack.md)
- [A damaged label stopped the running writer of an encrypted archive](damaged-encrypted-label-stops-the-writer.md)
- [A damaged gzip file leaves wrong rows in the table](damaged-gzip-stores-rows.md)
- [A damaged head stopped the archive for good](damaged-head-stops-the-archive.md)
- [Damage in a block that only a backup held took an only replica out of service](damaged-held-block-stops-a-partition.md)
- [A damaged label stops an archive for good](damaged-label-ends-the-archive.md)
- [`status` says that no replica can read its files when only the leader is damaged](damaged-leader-is-taken-for-the-last-replica.md)
- [A damaged result store that could not be set aside was deleted](damaged-store-is-deleted.md)
- [date_diff counted an hour that never was](date-diff-counts-a-skipped-hour.md)
- [Migrations and changes of partitions left a followed table wrong](ddl-changes-rows-behind-a-follower.md)
- [A removed file of a Delta table was loaded if a live one had its name](dead-delta-file-passes-for-its-namesake.md)
- [A dead node was never replaced while the catalog's leader changed now and then](dead-node-never-replaced.md)
- [Once a node is dead, a call with many windows gets `422`](dead-node-puts-windows-over-memory.md)
- [Requests were refused long after their deadline, or never](deadlines-are-overrun-at-the-door.md)
- [A Debezium delete missed its row, since a filler was taken for a part of its key](debezium-filler-is-taken-for-a-key.md)
- [A Debezium delete was dropped as stale, since its filler was taken for a version](debezium-filler-is-taken-for-a-version.md)
- [Debezium's ISO times were taken for UTC, and its dates refused](debezium-iso-times.md)
- [Debezium's placeholder overwrote a long `bytea` or `hstore`](debezium-placeholder-overwrites-bytes.md)
- [A far date in milliseconds was stored as a day in 1978](debezium-times-have-one-unit.md)
- [Debezium's times without a zone were stored as UTC, in spite of `--timezone`](debezium-times-ignore-the-zone.md)
- [After a `declare-lost` of several nodes, no row of any table expires while one partition has no leader](declaration-stops-expiry.md)
- [Two declarations still add up to a rescue if one of the nodes runs on an empty folder](declarations-add-up-past-an-empty-folder.md)
- [A deleted file of a Delta mirror came back](deleted-delta-file-comes-back.md)
- [After a rescue, a deleted file with keys counts as having lost its record](deleted-file-stops-after-a-rescue.md)
- [A column `deleted` was taken for Debezium's mark](deleted-is-taken-for-the-mark.md)
- [`table delete --source` leaves rows that brought their numbers to 0.7.0](deleted-old-source-keeps-rows.md)
- [`table delete --source` kept no versions](deleted-source-keeps-no-versions.md)
- [`table delete --source` leaves the rows that brought their own numbers](deleted-source-keeps-numbered-rows.md)
- [Deleting one large key kills all its replicas, and again at each start](deleting-a-large-key-kills-its-replicas.md)
- [A large file cannot be deleted from a table without a key that holds many such files](deletion-beside-many-files.md)
- [Python's `delete_rows` passed over the rows that `insert` had stored](deletion-by-content-passes-over-keyed-rows.md)
- [Deleting one file took another's rows if they agreed for 8,192 rows](deletion-misses-a-late-fork.md)
- [`table delete --rows` misses the rows that the same file loaded](deletion-misses-numbered-rows.md)
- [A deletion passed over a row of empty texts that the same file's load had stored](deletion-passes-over-a-row-of-empty-texts.md)
- [A deletion by content that races the load of the grown file takes that file's first rows](deletion-races-a-grown-file.md)
- [A deletion took a line of totals or a blank line for the empty key](deletion-takes-a-total-for-a-key.md)
- [`table delete --rows` took half a line for a key](deletion-takes-half-a-line.md)
- [A large file's deletion times out under three options at once](deletion-under-three-options-times-out.md)
- [`load` of a Delta table stored the wrong column, or null for a partition value](delta-column-mapping.md)
- [A Delta mirror ignored the schema in its log](delta-files-ignore-the-log.md)
- [A Delta table's partition time in UTC is read in the zone of `--timezone`](delta-folder-in-utc-takes-the-timezone.md)
- [An erased row came back when its Delta table dropped another column](delta-schema-brings-erased-rows-back.md)
- [Describing computed with stand-ins](describing-computes-with-stand-ins.md)
- [Descriptions of prepared statements filled a node](descriptions-fill-a-node.md)
- [A difference of two sums in one `double` got `wrong_join`](difference-of-doubles-is-refused.md)
- [The differential test's service ran out of memory, which counted as a wrong answer](differential-service-outgrows-its-memory.md)
- [A command with the `--dir` of a stopped copy acts on the original](dir-of-a-copy-acts-on-the-original.md)
- [After a stall of its disk, an archive leaves some seconds undated](disk-stall-leaves-an-archive-undated.md)
- [A division by `-0.0` gave the infinity of the other sign](division-by-a-negative-zero.md)
- [One zero divisor made a total null](division-by-zero-gives-null.md)
- [Uses of the SDK that its page describes failed](documented-sdk-uses-fail.md)
- [After a burst, a slow cluster worked only on writes that would time out](doomed-writes-keep-a-burst-going.md)
- [A doubled difference of times is an hour short](doubled-difference-of-times-is-an-hour-short.md)
- [An answer to a replica in doubt can be older than a commit that its lost acknowledgement made](doubt-answers-are-no-snapshot.md)
- [The Kafka follower stores a `1.234` that comes before any decimal comma with a decimal point](doubtful-number-before-a-decimal-comma.md)
- [Doubtful values are stored as others](doubtful-values-are-changed.md)
- [`drain` called nodes removed that still held rows](drain-believes-an-old-catalog.md)
- [Beside two cut links, a drain does not end, and its groups change their leader every few seconds](drain-circles-beside-two-cut-links.md)
- [A drain is refused for good while another node is only absent](drain-is-refused-for-an-absent-node.md)
- [A refused `drain` of several nodes drains some, if the first URL's node is cut off](drain-judges-by-a-cut-off-node.md)
- [One drain of all the catalog's replicas lost every .wasm](drain-loses-wasm-files.md)
- [A drain waits without saying why, if a death leaves too few nodes](drain-waits-without-a-reason.md)
- [A drained node kept the rows that it had set aside](drained-node-keeps-what-it-set-aside.md)
- [A follower's dropped publication fails a user's update](dropped-publication-fails-an-update.md)
- [After an earlier outage, a promotion without the archive drops what a working archive has](earlier-outage-cuts-a-promotion-short.md)
- [After any rescue, `load` brought back an erased row of a followed file](earlier-rescue-brings-a-row-back.md)
- [Services of earlier SDKs kept their wrong answers, and nothing named them](earlier-sdks-keep-wrong-answers.md)
- [A write without a key still applied if its client hung up within 250 ms](early-hang-up-goes-unnoticed.md)
- [A correction in a new column was dropped as already there](edit-of-a-gained-column.md)
- [An edit undoes an update if the file has `_row`](edit-undoes-an-update-of-a-numbered-row.md)
- [Correcting a file undid the updates of its other rows](edit-undoes-an-update.md)
- [An empty disk vouched for a revoked token](empty-disk-vouches-for-a-token.md)
- [An empty log stopped a follower and the rotation job](empty-log-stops.md)
- [An empty measure in the next stage's `Args` turned its filter off](empty-measure-carried-in-args.md)
- [An empty measure or a null key turned the next round's filter off](empty-measure-turns-filter-off.md)
- [A module whose memory starts empty aborted every host](empty-memory-aborts-hosts.md)
- [`--null=` swallows the next file, and `--admin=` makes an admin](empty-option-swallows-next-word.md)
- [The drop of an empty partition stopped a follower of PostgreSQL](empty-partition-stops-a-follower.md)
- [A grown file that conflicts only in an empty text still takes the claim](empty-text-lets-a-refused-file-take-the-claim.md)
- [A list of strings from an ordinary HTTP client matched nothing](encoded-commas-in-a-list.md)
- [After its end, a topic that 0.7.0 began doubles its rows](end-doubles-an-old-feeds-rows.md)
- [A topic that is read anew doubles rows whose key has a date](end-forgets-the-zone-of-dates.md)
- [`--end` served half of a transaction](end-keeps-half-a-transaction.md)
- [`--end` said that the rows stay, and a first copy then replaced them](end-leaves-a-first-copy.md)
- [`--end` left the slot once either table had been dropped](end-leaves-the-slot.md)
- [A fine end of a day gets a 400 for a comparison that changes no answer](end-of-day-is-refused-for-a-harmless-comparison.md)
- [`--end` waited in silence and without bound for PostgreSQL](end-waits-in-silence.md)
- [A named database that was ended and followed under another name kept its deleted rows](ended-named-source-keeps-deleted-rows.md)
- [A follower cannot get an entry that was logged under a higher `message_bytes`](entry-exceeds-lowered-message-limit.md)
- [Debezium's times ignore `--timezone` in envelopes without a schema](epoch-ignores-the-zone.md)
- [Two equal sales without a key got `200`, and one was stored](equal-bodies-lose-a-sale.md)
- [`tallyhost test` counted two equal files once](equal-sample-files-count-once.md)
- [An erased large answer survived in the pieces of an earlier attempt](erased-answer-stays-in-loose-pieces.md)
- [Erased rows with keys returned with the next load of their file](erased-keys-return-with-their-file.md)
- [A new or deposed leader replayed an erased result](erased-result-is-replayed.md)
- [A result that was erased while a node was away outlasted every purge there](erased-result-outlasts-a-catch-up.md)
- [An erased result stays in a standby's files](erased-result-stays-on-a-standby.md)
- [An erased result stayed on every node that had held its group earlier](erased-result-stays-on-former-holders.md)
- [Another principal's erased result gives `410`, and not `404`](erased-result-tells-of-itself.md)
- [Erasing a result on a short disk crashed the nodes, again at each start](erasure-crashes-nodes-on-a-short-disk.md)
- [The erasure of a large answer failed another call without a key](erasure-fails-another-large-call.md)
- [One client's erasures made other clients' large answers fail](erasures-starve-large-answers.md)
- [`--backslashes=escape` was ignored in a file of one column](escapes-in-one-column.md)
- [The exact percentile of the payments example was wrong while rows arrived](exact-percentile-under-writes.md)
- [An expiry that followed a drop counted as a fault of the replica](expiry-after-a-drop-is-a-fault.md)
- [An export that was switched to a repartitioned cluster had half of the rows, some twice](export-across-a-restore-mixes-partitions.md)
- [A dropped expression, or many new labels, stop a follower needlessly](expression-or-many-labels-stop-a-follower.md)
- [`least` and `greatest` gave the other zero than DuckDB](extreme-of-two-zeros.md)
- [A checkpoint that was written and not stored left deleted rows and erased results for good](failed-checkpoint-leaves-files.md)
- [A `declare-lost` that had failed still counted towards a rescue, and acknowledged rows were lost](failed-declaration-ousts-a-running-node.md)
- [One failed listing made `load` store the deleted rows of a Delta table](failed-listing-loads-delta-rows.md)
- [A purge that failed at the archive left a gap in it](failed-purge-leaves-a-gap.md)
- [After a rescue, a `--resend` that failed made the lost rows of keyed files "already there"](failed-resend-hides-lost-rows.md)
- [Compactions that kept failing blocked all storage threads of a node](failing-compactions-block-storage.md)
- [A service that the standby cannot compile blocks every promotion](failing-compile-blocks-every-promotion.md)
- [A failover or an absent node turned a call that fits its caps into a final `422`](failover-gives-final-budget.md)
- [A standby's `As-Of` is false after the primary's clocks were ahead](fast-clock-freezes-as-of.md)
- [The fault run could not catch several things that it claimed to check](fault-run-misses-what-it-claims.md)
- [A fence counts only seven voters](fence-counts-seven-voters.md)
- [A paused follower dropped its successor's slot](fenced-follower-drops-its-successors-slot.md)
- [The end of a feed could miss a partition after a rescue](fenced-partition-hides-a-failure.md)
- [A field whose name fits two columns was left out as unknown](field-that-fits-two-columns-is-dropped.md)
- [`TH_FIELDS` could miss a member if the struct or its base had a constructor](fields-miss-a-member-beside-a-constructor.md)
- [`TH_FIELDS` that names a member of the base may miss one of its own](fields-of-a-base-hide-a-missed-member.md)
- [A file that only looks rotated is stored again](file-only-looks-rotated.md)
- [A file with a padded title loads, but cannot be deleted](file-with-a-title-cannot-be-deleted.md)
- [A table without a key drops the rows that two files start with](files-that-start-alike-share-rows.md)
- [A fill puts an old value into a column that a later version has cleared](fill-undoes-a-cleared-value.md)
- [Filling a new column used up the source's next version](fill-uses-up-a-version.md)
- [A column that is filled and then renamed to a name here stays null](filled-blank-renamed-is-missed.md)
- [A running follower asks for an `upgrade finish` that has been run](finished-upgrade-still-stops-a-follower.md)
- [A first send got `409 repeated_body`](first-body-is-called-a-repeat.md)
- [A new mirror of PostgreSQL stayed empty](first-copy-lacks-deleted-rows.md)
- [With a frozen node, a backup's first moment lasted seconds, and sending writes again undid some](first-moment-of-seconds.md)
- [`status` gave a first time that could not be restored](first-time-of-a-damaged-archive.md)
- [Whoever had an old secret could derive the admin's first token](first-token-outlasts-its-secret.md)
- [A flattened row with a placeholder is dropped if its key has changed](flattened-move-drops-its-row.md)
- [A bit that flipped on its way was restored into results, rights and schemas](flipped-bit-enters-a-backup-or-restore.md)
- [A float that a query had printed did not find its row](float-constant-misses-its-row.md)
- [After an upgrade, a load doubles rows whose key has a round float](float-key-is-doubled-after-an-upgrade.md)
- [A percentile of quotients, and a top by their extreme, go by floats](floats-of-quotients-that-remain.md)
- [After a passing error of the result store, calls ran a version that had been replaced](floor-goes-back-in-a-replay.md)
- [After one failed flush, later ones did not wait, so results were lost and erased ones stayed](flush-stops-waiting-after-a-full-disk.md)
- [An export in `country=DE/` folders loses that column](folder-columns-are-lost.md)
- [Removing a folder stopped at a file that another thread had just removed, and reported success](folder-is-removed-in-part.md)
- [A folder's name in Latin-1 made Prometheus drop all of a node's metrics](folder-name-spoils-the-metrics.md)
- [A decimal comma multiplied a Parquet file's partition value by 1,000](folder-number-times-1000.md)
- [A followed file skipped new values of known keys](folder-skips-new-values-of-known-keys.md)
- [A folder's number with an exponent is stored times 1,000](folder-with-an-exponent-is-multiplied.md)
- [Following PostgreSQL again after `--end` kept deleted rows and doubled moved ones](follow-after-end-keeps-deleted-rows.md)
- [`follow` printed the password of a malformed URL](follow-prints-its-password.md)
- [A follower missed an edit of a growing file](followed-edit-missed.md)
- [A follower left files out in silence](followed-files-left-out.md)
- [A followed float gains digits](followed-float-gains-digits.md)
- [A followed float loses digits](followed-float-loses-digits.md)
- [A new column stopped a folder's follower](followed-folder-new-column.md)
- [A follower stored half of a value after a pause](followed-half-line.md)
- [After a new column type, a follower crashed its PostgreSQL again and again](follower-crashes-its-source.md)
- [A follower dropped a tie, and only its log said so](follower-drops-a-tie.md)
- [A running follower ignored a new `version_by`](follower-ignores-a-new-version-column.md)
- [The advice after a grown fork lets its follower rescue it, and the sound catalog is lost](follower-of-a-fork-rescues-it.md)
- [A follower said `Following` while its table still refused every read](follower-says-following-before-its-copy-is-whole.md)
- [`follow` stopped at the first append to a Delta table](follower-stops-at-a-delta-append.md)
- [A follower waits without end for a place that PostgreSQL's log has lost](follower-waits-for-a-lost-place-in-the-log.md)
- [Followers did not notice changes that a rescue had lost](followers-miss-a-rescue.md)
- [Under a role for one prefix, `load` stores deleted rows of a Delta table](forbidden-listing-hides-a-delta-table.md)
- [A disk that every catalog has forgotten cannot be declared lost](forgotten-disk-cannot-be-declared-lost.md)
- [A database that was forgotten and followed again kept its deleted rows](forgotten-source-keeps-deleted-rows.md)
- [Two files shared their first rows if the last common row had been erased](fork-after-an-erased-row.md)
- [A file passes for a grown one if the stored row at which it parts from another was updated or deleted](fork-at-an-updated-row.md)
- [A replica with another history is overwritten in silence once the leader's log is cut past the fork](fork-missed-once-the-log-is-cut.md)
- [A lone fork serves for good, through sound nodes too and without an alarm, if they cannot elect a leader](fork-serves-beside-one-sound-disk.md)
- [An old copy of an only node takes the partitions that have left it](fork-takes-moved-partitions.md)
- [An only node that ran on an old copy takes the catalog from the cluster that has grown](fork-takes-the-catalog.md)
- [The test of a fork wipes its disk before the others have heard from it](fork-test-wipes-a-disk-too-early.md)
- [Replicas with different histories are merged in silence](forks-go-unnoticed.md)
- [A stored file with millions of rows in one partition could be neither sent again nor deleted](found-rows-outgrow-a-message.md)
- [On a machine with many cores, freed pages took a small node past its `memory`](freed-pages-take-a-node-past-memory.md)
- [A keeper that froze within a removal deleted the first base of a new archive](frozen-removal-takes-a-new-archives-base.md)
- [A full node kept an erased result, and failed every purge](full-disk-keeps-erased-results.md)
- [Expiry freed no room on a full disk, and key files filled the reserve](full-disk-keeps-expired-rows-and-key-files.md)
- [On full disks the versions of deleted rows never expired](full-disk-stops-the-write-clock.md)
- [A full node that has missed a move keeps a dropped table for good](full-node-keeps-a-dropped-table-after-a-move.md)
- [A node that started on a full disk never deleted its sums](full-node-keeps-its-sums.md)
- [A full node asks the voters that it last knew, so after a move it keeps deleted rows, or deletes its replica while another is down](full-node-polls-voters-that-have-left.md)
- [The functions in pg_type have no numbers](functions-of-types-have-no-numbers.md)
- [The fuzzer of commands took a hold's outcome for a fault](fuzzer-misreads-outcomes.md)
- [A grown file without a claim is refused because another file has lost a row](gaps-of-another-file-stop-a-grown-file.md)
- [Steady gateways get all data nodes given up when those restart together](gateways-count-as-steady.md)
- [Gateways in one or two zones put every result group's majority in one zone](gateways-crowd-one-zone.md)
- [The clients took a gateway's own 500 or 52x for a final refusal](gateways-failure-counts-as-a-refusal.md)
- [`token create` and `table show` took a gateway's JSON for a node's](gateways-json-passes-for-a-token.md)
- [Going back before `upgrade finish` doubles the rows of a source that the new follower began](going-back-doubles-a-new-topic.md)
- [Going back to 0.7.0's follower lost rows that had been read ahead](going-back-loses-moved-rows.md)
- [A gone file with a time in the future stopped the follower at every new one](gone-file-from-the-future-stops.md)
- [Addresses over two lines and exact exponents were refused](good-files-are-refused.md)
- [A query got a final 403 through a node that had missed its grant](granted-query-gets-403.md)
- [A grown file hides that its old rows lack a gained column](grown-file-hides-a-gained-column.md)
- [A grown file brought an erased row back](grown-file-undoes-an-erasure.md)
- [A fork that an emptied node has joined sets sound replicas aside, and takes the catalog](grown-fork-sets-sound-replicas-aside.md)
- [A growing file leaves half a line as a row of its own](half-a-line-becomes-a-row.md)
- [`load` stored half a line of another user's file](half-a-line-of-another-users-file.md)
- [`load` stored half of a quoted value](half-a-quoted-value-is-stored.md)
- [Reads of one partition key showed half of a transaction of PostgreSQL](half-a-transaction-in-one-partition.md)
- [Calls count a file whose correction was cut short](half-corrected-file-is-counted.md)
- [A half-open connection to PostgreSQL hangs the follower](half-open-postgres-hangs-the-follower.md)
- [A preferred leader that reaches no majority keeps its group without a leader](hand-over-to-a-node-without-majority.md)
- [Three harmless migrations stop a follower of PostgreSQL](harmless-migrations-stop-a-follower.md)
- [Behind a decoding proxy, a `#` in a route got the answer for another key](hash-sign-in-a-route.md)
- [The clients repeat a `HEAD` call whose function has failed](head-call-repeats-a-final-failure.md)
- [The same header after a cut line stopped a follower with `--rejects`](header-after-a-cut-line-stops.md)
- [A held last line was stored over a newer file](held-line-overtaken.md)
- [A service whose `row` called a function of nine parameters could not be deployed](helper-of-nine-parameters.md)
- [A follower misses the truncation of a partition that another statement hides](hidden-truncation-of-a-partition.md)
- [A histogram with a parameter is refused](histogram-with-a-parameter-is-refused.md)
- [The test of hostile functions took a planned move for an election](hostile-test-takes-a-move-for-an-election.md)
- [A key with millions of rows could not be read, even with `limit=1`](hot-key-cannot-be-read.md)
- [A host whose disk hangs goes on leading while nobody writes](hung-disk-leads-while-idle.md)
- [After its folder has hung, a node cannot start an archive anywhere](hung-folder-blocks-later-archives.md)
- [A node whose archive folder hung took 20 s to stop](hung-folder-delays-a-stop.md)
- [A node whose reads of the disk hung kept leading](hung-reads-keep-the-lead.md)
- [A node kept leading while reads of its results, or opens of its blocks, hung](hung-results-keep-the-lead.md)
- [`status` hid that the archive hung on the nodes next in line](hung-share-of-a-successor-is-not-shown.md)
- [An idle connection stopped being counted before its client was told](idle-connection-is-uncounted-while-open.md)
- [After a pause, the Python client turned a `403` into a minute's wait and `Unknown`](idle-connection-opens-the-key.md)
- [One call made a host hold the next 16,384 written rows of each partition](idle-trail-holds-written-rows.md)
- [`IN` gave false for null if its subquery ran on the hosts](in-gives-false-for-null-on-hosts.md)
- [The rows of tables that inherit from a source were left out](inherited-rows-are-left-out.md)
- [After a lost majority, `cluster init` hung on the same machines, and nothing said why](init-hangs-on-the-old-machines.md)
- [`cluster init` failed when it was repeated on a cluster of release 0.2.0](init-refuses-an-old-clusters-answer.md)
- [A disk without inodes got no warning and no reserve, and then no table could be dropped](inodes-are-not-counted.md)
- [An interrupted load undoes the run that replaced it](interrupted-load-undoes-rerun.md)
- [An interrupted rescue leaves revoked tokens working](interrupted-rescue-revives-tokens.md)
- [An interrupted restore into another number of partitions leaves rows in the clear](interrupted-restore-leaves-plain-rows.md)
- [An interrupted `cluster up` leaves nodes that `down` does not stop](interrupted-up-leaves-nodes.md)
- [A no-break space joined two words of a statement](invisible-spaces-in-sql.md)
- [A job that runs just after a rotation drops a row, and is then refused](job-just-after-a-rotation.md)
- [A wrong join of rows since a recent time is published](join-trial-has-no-recent-times.md)
- [A wrong join under a text argument is still published](join-trial-misses-texts-of-arguments.md)
- [The trial of joins made every call of a right stage miss its deadline](join-trial-outlasts-the-deadline.md)
- [The trial took a sum of doubles in a plan for a wrong join](join-trial-refuses-a-double-in-a-plan.md)
- [The trial took a tie between two tables for a wrong join](join-trial-refuses-a-tie.md)
- [Expired results stay on a full disk if a flush had fallen behind](joined-buffers-never-give-room-back.md)
- [A retry that joined a deposed coordinator's call got an erased result](joined-retry-gets-an-erased-result.md)
- [A wrong join through `keys()` or a tally was published](joins-by-keys-or-tallies.md)
- [Calls over windows with keys of their own take a node to twice its `memory`](joins-of-windows-pass-memory.md)
- [A join by another key than the partition's was published](joins-through-standard-containers.md)
- [With `keep` in `partition`, a top listed the highest sums whatever `rank` had declared](keep-in-partition-ignores-the-order.md)
- [`space_rows=keep` stored a file of an earlier release again](kept-row-of-spaces-doubles-a-file.md)
- [The search for a file's keys failed in every table with a column after its key](key-check-fails-on-a-value-column.md)
- [One read of a key took a node past `memory`, and made a key file 28 times its table](key-file-of-repeated-texts.md)
- [A key file whose removal failed once kept deleted rows through every purge](key-file-outlives-a-purge.md)
- [After one failed removal, a key file kept deleted rows until a purge](key-file-outlives-its-rows.md)
- [A key from before `upgrade finish` loses some of its rows in a swap](key-from-before-the-finish-loses-half-its-rows.md)
- [After a restore, a token asked for under its earlier key got 200 and did not work](key-replays-a-token-that-was-not-restored.md)
- [A write whose key was used anew after the backup only replays after a restore](key-used-anew-after-a-backup.md)
- [A table without a key keeps one of five equal sales that have keys of their own](keyed-bodies-share-rows.md)
- [A folder's follower ignored a rescue if its table had a key](keyed-folder-misses-a-rescue.md)
- [Values that were never stored were "already there"](keyed-values-are-called-stored.md)
- [`.keys()` applied to whatever column partitioned each table](keys-of-another-column.md)
- [`.keys()` selected from two unrelated tables that were both keyed `id`](keys-of-two-tables-called-id.md)
- [One principal pushed out another's idempotency keys, and a retried drop erased a new table](keys-pushed-out-by-another-principal.md)
- [A kill hides a flattened row that was lost](kill-hides-a-missing-row.md)
- [A `TallyVia` took its labels from a half-copied table](labels-come-from-half-a-copy.md)
- [The lag stayed at a second behind an open transaction](lag-hides-an-open-transaction.md)
- [A topic that lags behind the table erases rows that were made again](lagging-mirror-loses-reborn-rows.md)
- [A large answer is spliced from two runs of its statement](large-answer-is-spliced-from-two-runs.md)
- [At 1,200 partitions a large file could never be deleted from a table without a key](large-deletion-never-ends.md)
- [A large listing was run again and again while its answer was on the way](large-listing-runs-again.md)
- [Many large reads of rows caused elections](large-row-reads-cause-elections.md)
- [A large write was refused beside any small one, and a large read never ended on a slow link](large-writes-and-reads-starve.md)
- [A batch of an ended feed was applied after the next feed's copy](late-batch-outlives-the-end-of-its-feed.md)
- [A column that was followed late, or added with a default, stayed null](late-column-stays-null.md)
- [A drop that got 503 took effect after its deadline, and erased rows acknowledged since](late-drop-erases-later-rows.md)
- [A late file overwrote newer values once their file had been moved away](late-file-after-a-moved-one.md)
- [After `source rename`, a late file replaced newer values](late-file-wins-after-source-rename.md)
- [Calls missed 17 s or more after a burst, as paused nodes took their partitions back](late-hand-back-prolongs-a-burst.md)
- [One late PUT took a stopped archive back](late-head-takes-an-archive-back.md)
- [A late piece of a killed load undid its repeat, and a deletion did not stop a load of rows with keys](late-piece-undoes-a-repeated-load.md)
- [After the first rare row, a right `additive` stage misses every deadline for good](late-plain-run-asks-for-no-check.md)
- [A deposed writer's late put kept purged rows in the archive](late-put-outlasts-a-purge.md)
- [A keeper that had stood still removed the blocks of a new archive](late-sweep-empties-a-new-archive.md)
- [A late repeat of the watch lets a truncation erase a new source's rows](late-watch-erases-a-loaded-file.md)
- [A wave that left late sent its poll through a dead node](late-wave-polls-through-a-dead-node.md)
- [Work that missed its deadline was not counted as load](late-work-is-no-load.md)
- [The catalog's leader stalls on a later copy of the catalog that lies behind a cut link](later-catalog-behind-a-cut-link.md)
- [A follower that gains `--timezone` keeps dates at midnight UTC](later-zone-leaves-dates.md)
- [A leader that could make no checkpoint kept leading, and slowed all writes](leader-without-checkpoints.md)
- [A learner with the best log stops a group for good](learner-blocks-every-election.md)
- [After a rescue, a node that was still copying a partition counts as behind, though it has every entry](learner-stays-behind-after-a-rescue.md)
- [While token_lease differed between nodes, a revoked token still wrote](lease-differs-between-nodes.md)
- [Ordinary statements with a large table after `LEFT JOIN` ended with `budget`](left-join-moves-a-large-table.md)
- [The alert `TallyhostNoLeader` fires while every group has a leader](left-replicas-count-as-leaderless.md)
- [No host can borrow a leader while a zone is away, and a host that waits for its disk lends none](lending-misses-zones-and-disks.md)
- [After two rankings, a `key` function got wrong groups and ended nodes](lexicon-splits-the-groups-of-a-key-function.md)
- [A `double` loses its fraction in silence if a library template converts it](library-cuts-doubles.md)
- [The standard library cuts numbers to a `long` in silence](library-cuts-long.md)
- [The library cut numbers to the 32 bits of a guest's `long`](library-cuts-numbers-to-a-long.md)
- [After a retention is lifted, the update of an expired row is dropped](lifted-retention-drops-updates.md)
- [`LIMIT` changed which of two nearly equal averages came first](limit-changes-the-order-of-averages.md)
- [A LIMIT without an order gave the oldest rows](limit-gives-the-oldest-rows.md)
- [A dead connection hangs the follower of a limited role](limited-role-hangs-on-a-dead-connection.md)
- [A link below a `name=value` folder loses the values that it skips](link-below-a-folder-loses-a-value.md)
- [A link at the old path of a moved local cluster ended its archive](link-passes-for-an-original.md)
- [A log was skipped if its link moved twice unseen](linked-log-is-never-seen.md)
- [`--key 101,102,103` deleted the key 101102103 of a decimal column](listed-decimal-keys-read-as-one.md)
- [`--key 101,102,103` deletes account 101102103](listed-keys-read-as-one-number.md)
- [Listing many wide tables stopped a node's loop](listing-tables-stops-the-loop.md)
- [Lists as drivers write them were too long](lists-with-casts-are-too-long.md)
- [A literal route was shadowed by an earlier `{name}`](literal-route-is-shadowed.md)
- [`--live-files` stores null for a partition value that only the Delta log has](live-files-lose-a-partition-value.md)
- [`--live-files` loses a partition value where S3 forbids listing the log](live-files-skip-an-unlisted-log.md)
- [A `load` that waited through a restore reported success and lacked rows](load-across-a-restore-loses-rows.md)
- [A load after an interrupted deletion stored nothing](load-after-a-cut-deletion.md)
- [After a rescue, a repeated load brings deleted rows with keys back](load-after-a-rescue-revives-keys.md)
- [`load` ended well on a gateway's own JSON](load-believes-a-gateway.md)
- [A large load outruns a healthy archive](load-breaks-a-healthy-archive.md)
- [`--folders=columns` did nothing from within the folder](load-from-within-a-folder.md)
- [`load` gave up on the hold of a deletion that had been killed](load-gives-up-on-a-hold.md)
- [`load` left out objects with two slashes in a row, and succeeded](load-leaves-out-odd-keys.md)
- [A refill of a followed folder puts older values over newer ones](load-of-a-folder-goes-by-names.md)
- [A load does not yield to an archive whose round takes over 10 s](load-outruns-a-slow-round.md)
- [A load outruns the archive, and leaves times that cannot be restored](load-outruns-the-archive.md)
- [A load that spanned a drop and a create ended well with a part of its rows](load-spans-a-drop.md)
- [`load` stores half of a last value](load-stores-half-a-value.md)
- [A copy of a local cluster marked its original's archive as stopped](local-copy-marks-its-originals-archive.md)
- [Starting a copy of a local cluster on other ports overwrites the original](local-copy-overwrites-the-original.md)
- [`build` refused two functions that each have a local `static` of one name](local-statics-are-taken-for-one.md)
- [A parameter for a local time moved with the client](local-time-parameter-moves.md)
- [A deep page of a `LocalTop` was refused once nodes were added](local-top-stops-fitting-on-more-nodes.md)
- [A log that is begun and rotated between two loads loses its opening rows](log-between-two-loads-loses-rows.md)
- [A follower stops if a log is copied and truncated just after its scan](log-is-truncated-after-the-scan.md)
- [A log that is packed to a reused name loses its opening rows](log-packed-to-a-reused-name-loses-rows.md)
- [A finished NDJSON log holds up newer files for ten minutes](log-without-a-new-row-holds-up-newer-ones.md)
- [After an upgrade, a load doubles a Delta file whose log gives its partition time with a zone](logged-zone-doubles-after-an-upgrade.md)
- [Every lone call misses its deadline while more than eight hosts are out of reach](lone-call-waits-for-a-silent-zone.md)
- [A reducer that tests a `Min` and then reads the `Max` of the same values fails when there are none](lone-stand-in-traps-min-and-max.md)
- [A lone call with many large windows scans until its deadline](lone-windows-never-answer.md)
- [A long constant inside an expression misses its float](long-constant-in-an-expression-misses-its-float.md)
- [A long chain in `HAVING` was refused if one of its comparisons was a key](long-having-chain-loses-a-key.md)
- [One array_agg took its coordinator past its memory](long-list-fills-a-node.md)
- [A list after `IN` was refused long before the body was full](long-list-is-refused-within-the-body-limit.md)
- [IN with over 100 times of day or intervals was refused](long-list-of-times-of-day.md)
- [A decimal parameter or a long constant became a float](long-or-scaled-number-becomes-a-float.md)
- [Texts under 2 KB stopped a follower of PostgreSQL](long-rows-of-short-texts.md)
- [One long record of a source made a partition unreadable on every replica](long-source-record-ruins-a-partition.md)
- [A `long` took a total of three billion as negative](long-takes-a-total-as-negative.md)
- [A longer retention that was sent last undid later changes of its table](longer-retention-sent-last.md)
- [The look for an old reading of a Parquet file stored a row](look-for-an-old-reading-stores-a-row.md)
- [The pieces of an unpublished answer never expired in a quiet group](loose-pieces-never-expire.md)
- [Damage to a block that the last base shares brought no new base](lost-block-is-called-restorable.md)
- [After a rescue, a file with keys counts as already there though its replaced values were lost](lost-correction-is-already-there.md)
- [The repair after a rescue stops if a disk that was declared lost boots once](lost-disk-boots-and-stops-the-repair.md)
- [A new schema without the folders' column sent every file again](lost-folder-column-resends-files.md)
- [The loss of an earlier version's module goes unnoticed after a restart](lost-module-of-an-earlier-time-goes-unnoticed.md)
- [Statements that waited for a lost partition stopped their principal's other statements](lost-partition-holds-up-statements.md)
- [`declare-lost` never ended if a seed was spelled otherwise than its node advertised itself](lost-seed-under-another-name-blocks-doubt.md)
- [`lround` and `lrint` of a `long double` were cut to 32 bits](lround-cuts-a-long-double.md)
- [A right reducer fails on the value that the SDK makes up for an absent argument](made-up-arguments-fail-right-reducers.md)
- [400 comparisons in a statement of 4 KB are refused](many-comparisons-are-refused.md)
- [`= ANY` of a subquery with over 100 nulls was refused](many-nulls-refuse-any.md)
- [A row outside the window gave a right mark a final `422`](margin-of-a-check-gives-final-budget.md)
- [The value of a `Max<bool>` turned from false to true](measured-bool-turns-true.md)
- [A median beside a distinct count of many keys is refused](median-beside-a-count-of-keys.md)
- [A median of quotients over a large join was refused](median-of-quotients-over-a-join-is-refused.md)
- [The members of a struct that derived from a measure were added to another measure](members-beside-an-inherited-measure.md)
- [The cap on services' memory kept deployed services from loading](memory-cap-unloads-deployed-services.md)
- [The menu's file kept erased keys](menu-keeps-erased-keys.md)
- [After `version_by` is taken off and put back, an old deleted version drops a live row](old-deleted-version-drops-a-live-row.md)
- [A primary that had lost all holders of its catalog passed for dead](primary-without-its-catalog-passes-for-dead.md)
- [A missing segment kept `promote --without-archive` waiting for ever](repeated-cut-blocks-a-promotion.md)
- [A standby stayed behind a segment that its link never carried whole](segment-never-outlasts-the-link.md)
- [One body of short rows takes all its replicas past `memory`](short-rows-outgrow-memory.md)
- [Where syncs take 100 ms, a rebuild or a base takes minutes](slow-syncs-stall-a-rebuild.md)
- [A node that has missed a swap refuses the next replacement for good](stale-node-refuses-a-stage.md)
- [Any token sees sizes and loads in the metrics](metrics-show-sizes-to-any-token.md)
- [The token for Prometheus gave the admin's first token](metrics-token-gives-the-admins.md)
- [Steady writes of just over 64 KiB starved one of 50 MB](middling-writes-starve-a-large-one.md)
- [A `rank` with another signature was ignored in a stage of `partition`, and in any final stage](misdeclared-rank-is-ignored.md)
- [An archive that could not finish a missed purge copied the cluster again and again](missed-purge-copies-for-ever.md)
- [Large rankings over many windows, beside other large calls, take a node past its `memory`](mixed-load-passes-memory.md)
- [Two fine times beside a long list get `422 plan_bytes`](mixed-runs-pass-plan-bytes.md)
- [A module's own names reached the generated C](module-names-reach-the-compiler.md)
- [A move between two draining nodes is taken back for ever](move-between-draining-nodes-flaps.md)
- [A zone that fails during a move takes a group with it](move-puts-half-the-voters-in-one-zone.md)
- [Renaming a local cluster's folder ended its archive in silence](moved-cluster-drops-its-archive.md)
- [A moved file was stored again under other options](moved-file-doubled.md)
- [While one disk is full, nodes with room keep deleted rows in replicas that have moved, and the full node copies them back](moved-replica-keeps-deleted-rows-beside-a-full-disk.md)
- [A moved row takes a stale long text, or another row's](moved-row-takes-a-wrong-text.md)
- [A moved row vanishes when a later update of it is rejected](moved-row-vanishes-on-a-later-reject.md)
- [A move never ended if its destination died, was drained or was full](moves-stick-on-bad-destinations.md)
- [Moves to a disk stall for a minute after a `declare-lost` of it that was never recorded](moves-wait-for-an-unrecorded-declaration.md)
- [`load` skipped a named object of S3 that was also a folder](named-object-is-skipped.md)
- [`--null=nan` does not apply to the folder of a Parquet file](nan-folder-of-a-parquet-file.md)
- [A narrower partition key forgets the versions of deleted rows](narrower-partition-key-forgets-deleted-versions.md)
- [An export as NDJSON printed `_digest` without quotes](ndjson-exports-a-bare-digest.md)
- [`load` refused folders whose order decides nothing](needless-order-refusals.md)
- [A follower of PostgreSQL stops where it cannot tell that nothing is missing](needless-stops-of-a-postgres-follower.md)
- [A constant `-0.0` gave wrong answers while two releases ran together](negative-zero-in-a-rolling-upgrade.md)
- [Two nested loops over a group's rows gave a wrong answer again](nested-loops-share-a-cursor.md)
- [A subquery within a subquery ended its coordinator](nested-subquery-ends-a-node.md)
- [A file that is loaded again after its table gained a column is doubled](new-column-doubles-numbered-rows.md)
- [After a rescue that forgets a change of a table, the next change never reaches the partitions](new-column-gets-a-forgotten-id.md)
- [With `--rejects`, messages that use a column just added are set aside](new-column-rejects-good-messages.md)
- [A new column's values are missed if it had the name of a dropped one](new-column-under-a-dropped-name.md)
- [`--copy-again` empties the table and then asks for `upgrade finish`](new-copy-empties-and-then-waits-for-the-finish.md)
- [A refill that added a key sent files with folder values again](new-key-resends-folder-values.md)
- [A new label or a scratch column stops a follower needlessly](new-label-or-scratch-column-stops-a-follower.md)
- [A follower misses the renaming of a label that it never saw](new-label-renamed-is-missed.md)
- [Good changes are rejected after two new labels](new-labels-reject-good-changes.md)
- [The job for rotated logs takes a new log for a copy of a short old one](new-log-is-taken-for-a-copy.md)
- [A new log that begins with all rows of its predecessor loses them](new-log-passes-for-a-grown-one.md)
- [A follower's publication stops the updates of a new partition that has no primary key](new-partition-without-an-identity-cannot-be-updated.md)
- [After a rescue, a new principal's keyed rows count as duplicates of a forgotten one's](new-principal-gets-a-forgotten-ordinal.md)
- [After a rescue of the catalog, a new principal has the keys and results of a forgotten one](new-principal-takes-a-forgotten-id.md)
- [A file that an earlier release loaded doubles when it is read in a new way](new-reading-doubles-an-old-load.md)
- [A topic that is read anew erases a row that was made again and then updated by a client](new-reading-erases-an-updated-row.md)
- [A new schema that 0.9.0 began is swapped in after the finish, and drops live rows](new-schema-begun-before-the-finish-drops-live-rows.md)
- [After a new schema, a loaded file was stored again under another name](new-schema-forgets-first-rows-of-files.md)
- [A new schema gave a renamed column's former name to another, unasked](new-schema-reuses-a-name.md)
- [A node took a new service while it had no room for live ones](new-service-takes-the-room-of-live-ones.md)
- [After a rescue, a new table or a purge erases a forgotten table](new-table-erases-a-forgotten-one.md)
- [After a rescue of the catalog, a new table has the rows of a forgotten one](new-table-takes-a-forgotten-id.md)
- [A new token got a final `401` if its body was over 16 KiB](new-token-with-a-large-body.md)
- [A new `version_by` drops updates of a source that 0.7.0 began](new-version-by-moves-an-old-feeds-times.md)
- [A partition cannot be rescued from a newcomer that missed its promotion, and the voter that it replaced has deleted its copy](newcomer-cannot-rescue-what-its-predecessor-deleted.md)
- [The next day's Parquet file from Spark was refused as an old reading](next-spark-file-is-taken-for-an-old-reading.md)
- [`TallyhostNoLeader` could not fire for a group with no running replica](no-alert-without-a-running-replica.md)
- [With most nodes down, no critical alert fired](no-critical-alert-without-a-majority.md)
- [A group that a rescue had left with half of its nodes or fewer was never repaired](no-repair-after-declare-lost.md)
- [A node ruins a backup, or other people's files, that it is given as its data folder](node-erases-foreign-folder.md)
- [Nodes with other zone rules store one local time as two instants](nodes-read-local-times-differently.md)
- [The advice `--null=\N`, pasted into a shell, made every `N` a null](null-advice-in-a-shell.md)
- [array_position did not find a null](null-in-array-functions.md)
- [A null turns a filter off through std::max of a list, std::clamp and std::minmax](null-is-lost-among-several.md)
- [A null that is compared with an absent argument is passed over](null-loses-to-an-absent-argument.md)
- [`--null` does nothing for PostgreSQL](null-option-is-ignored-for-postgres.md)
- [The option null did not apply to the value of a folder](null-text-in-a-folder.md)
- [One row far after the others made calls for the latest rows fail for good](odd-time-refuses-the-latest-rows.md)
- [Keyed inserts from during a backup of b4b186c double when they are sent again after its restore](old-backup-lacks-a-writes-key.md)
- [A node with an old catalog gave final answers from it](old-catalog-gives-final-answers.md)
- [One start beside the old compiler kept a service down for good](old-compiler-poisons-remade.md)
- [An old copy of an only node is served without a reboot if it lies at another path](old-copy-at-another-path.md)
- [An old copy of a disk opens the status to a revoked token](old-copy-shows-the-status-to-a-revoked-token.md)
- [The repeat of a deletion by content that b4b186c took deleted rows that were loaded since](old-deletion-after-a-new-column.md)
- [A replica on an old disk asks only the members that the disk remembers](old-disk-asks-too-few.md)
- [An export of 0.9.0, or links to an export, undid later writes](old-export-undoes-changes.md)
- [A Debezium command of 0.7.0 silently lost the versions of its deletes](old-feed-drops-the-versions-of-deletes.md)
- [An old file was sent again over newer ones](old-file-sent-again.md)
- [After the finish, one start of 0.7.0's follower dropped the slot](old-follower-drops-the-slot.md)
- [The repeat of a key of b4b186c under a header such as `"note", "code"` stored rows again](old-key-under-a-padded-header-doubles-rows.md)
- [A write that an earlier release took is not guarded when it is repeated after a change of its table](old-keys-have-no-note.md)
- [Lost native code of an earlier release was missed for ever](old-native-code-is-missed.md)
- [Parquet that b4b186c had loaded with `--null=nan` was stored again](old-parquet-text-nan-doubles.md)
- [After the finish, 0.7.0 could not restore an archive to a time before the upgrade](old-program-cannot-read-the-way-back.md)
- [A file that an earlier release read otherwise doubled once its first rows had gone](old-reading-doubles-after-expiry.md)
- [In a table with a key, a file that b4b186c had loaded is stored again if its keys are now read otherwise](old-reading-of-a-key-doubles-rows.md)
- [Results from before level 4 stayed open to callers who had lost their rights](old-result-outlasts-its-rights.md)
- [A regular series from Spark that b4b186c had loaded is stored again, though none of its rows has gone or changed](old-series-from-spark-is-stored-again.md)
- [One failed write in RocksDB stopped a node's result groups until it was restarted](one-error-stops-the-result-store.md)
- [One node that could not load a service stopped it for the whole cluster](one-node-cannot-load.md)
- [With one replica, writes and reads of a key find no way around a cut link](one-replica-has-no-detour.md)
- [A node that could dial but not be dialled took no writes](one-way-link-stops-writes.md)
- [A copy from when the cluster had one node is served, if that node has no other seed](only-node-without-seeds-serves-old-copy.md)
- [An only voter serves its original folder after a copy of it has run elsewhere](only-voter-misses-that-its-copy-ran.md)
- [One open quote hides all later rows of a followed log](open-quote-hides-a-logs-rows.md)
- [`ORDER BY` applied an expression twice, or sorted by another column or by none](order-by-binds-the-wrong-name.md)
- [The check of a table's order missed a key that had become text](order-check-misses-a-key-of-text.md)
- [With `partition`, a top ignored the order that a constructor had declared](order-declared-in-a-constructor.md)
- [Hosts went on with the orders of calls that had ended](orders-of-ended-calls-pile-up.md)
- [Other options still double some moved files](other-options-still-double-some-files.md)
- [One function of long lists ran on for minutes](overlap-of-arrays-outlasts-its-deadline.md)
- [The overload trial counted a planned change of leaders from its set-up as an election](overload-trial-starts-too-early.md)
- [A load that another had overtaken was told to correct the file](overtaken-load-is-told-to-correct.md)
- [A service's own cast ends the call if the library builds its object](own-cast-ends-the-call.md)
- [The command and the Python client repeat a call that may have ended two nodes](own-clients-repeat-a-deadly-call.md)
- [A Top, Tally or List that the service filled was not ranked, cut or sorted](own-tallies-are-not-ordered.md)
- [A packed twin makes a growing file look rotated](packed-twin-doubles-a-file.md)
- [A wrong `additive` mark passed its check through a pair of rare rows](pair-of-rare-rows-passes-the-check.md)
- [An evenly spaced index of pandas was loaded as nulls](pandas-index-is-lost.md)
- [A parameter had two types in one statement](parameter-has-two-types.md)
- [A parameter lost its fraction](parameter-loses-its-fraction.md)
- [A parameter took the type of its first neighbour](parameter-takes-its-first-neighbours-type.md)
- [A Parquet NaN became the text `nan` in a string column](parquet-nan-becomes-text.md)
- [Parquet floats, old dates and removed files are misread](parquet-values-are-changed.md)
- [A `partition` that took its `Partial` by value answered zero](partial-by-value.md)
- [A `partition` stage over many partitions filled the memory itself](partition-stage-fills-its-own-memory.md)
- [pandas' index was loaded as nulls with `partition_cols`](partitioned-pandas-index-is-null.md)
- [A charset, a precondition and a repeated name are passed over](parts-of-a-request-are-passed-over.md)
- [A passing failure to open or read a block was taken for damage, and the partition never returned](passing-error-taken-for-damage.md)
- [A passing error of reading the log ended a running node](passing-log-error-ends-a-node.md)
- [Half a second of `EIO` at their start made nodes discard all their data](passing-read-error-destroys-log.md)
- [Two seconds of `EIO` on reads made every node set its results aside](passing-read-error-destroys-results.md)
- [Rows that a passing retention had erased come back with a restore](passing-retention-is-undone-by-a-restore.md)
- [An update that left a long text alone was stored with an old text, dropped, or doubled](patch-meets-another-row.md)
- [`Tallyhost-Path` halved the longest path that the clients could call](path-header-halves-the-longest-path.md)
- [A large `slicing_patience` made deploys fail as stalled](patience-for-slices-outlasts-a-deploy.md)
- [A node that paused during an upload answered `408`](pause-blames-the-client.md)
- [The test of a paused event loop could strike before the loop waited](pause-test-strikes-too-early.md)
- [A paused archive leaves two primaries](paused-archive-leaves-two-primaries.md)
- [A percentile got 500 beside a key that is a float](percentile-by-a-float-gets-500.md)
- [A percentile's fraction was rounded to nine digits](percentile-fraction-is-rounded.md)
- [If a piece of a long file ended in a deleted row, the later pieces were not checked before the claim moved](piece-that-ends-in-a-deleted-row-skips-the-checks.md)
- [If all rows of a middle piece have been deleted, a refused file stores rows and keeps the claim](piece-without-stored-rows-ends-the-checks.md)
- [A client that pipelined requests and closed its side got only the first answers](pipelined-requests-count-as-abandoned.md)
- [After a rejected update from Debezium, the next was stored with an old long text](placeholder-follows-a-rejected-message.md)
- [A plain count in an envelope is shifted by the zone](plain-count-is-shifted.md)
- [A plain row with `op` and `source` emptied the table](plain-row-is-taken-for-a-truncation.md)
- [A planned switch expires rows whose retention nobody has confirmed](planned-switch-expires-unconfirmed-rows.md)
- [Plans and the images of services were not counted against `memory`](plans-and-images-pass-memory.md)
- [The console and `Server-Timing` named the largest partition as the busiest](pooled-time-names-the-largest-partition.md)
- [The lag was near zero while PostgreSQL worked through a backlog](postgres-lag-ignores-a-backlog.md)
- [The PostgreSQL follower read every value as a number of JSON](postgres-values-are-read-without-their-types.md)
- [Prepared decimals are refused during an upgrade](prepared-decimals-are-refused-during-an-upgrade.md)
- [A prepared statement mislabelled columns](prepared-statement-mislabels-columns.md)
- [A principal that was made during a backup got another id after the restore](principal-of-a-backup-gets-another-id.md)
- [`promote` right after a purge loses the writes since](promotion-after-a-purge-loses-writes.md)
- [A promotion forgets the purge that the standby still owed](promotion-forgets-an-owed-purge.md)
- [A stopped archive, or a second standby, leaves two primaries](promotion-leaves-two-primaries.md)
- [The rule for promotions stalled groups for good, and still let a term have two leaders](promotion-rule-stalls-and-misses-votes.md)
- [A planned switch takes its own slow read for the primary's death](promotion-takes-a-slow-read-for-death.md)
- [A promotion in the middle of a catch-up destroys a replaced table](promotion-within-a-cut-destroys-a-table.md)
- [A proposed schema changes values, or does not hold the rows](proposal-changes-values.md)
- [`--propose-schema` merges 4599.1 and 4599.10 after 4,096 other codes](proposal-merges-late-codes.md)
- [A test's cut between two nodes leaves one of their connections whole](proxied-cut-leaves-a-connection.md)
- [A proxy that decodes the path changes a route's `{name}`](proxy-decodes-the-path.md)
- [Changes were lost while a table was out of its publication](publication-gap-is-passed-over.md)
- [On PostgreSQL 18, a follower made the source's own updates fail](publication-stops-the-sources-updates.md)
- [A purge drops all earlier times of the archive without asking](purge-ends-the-archive-unasked.md)
- [A purge that did not fit left its half copy, which stopped the archive](purge-fills-the-archive-disk.md)
- [`table purge` gave up on a backup after 90 s](purge-gives-up-before-a-backup.md)
- [A purge left deleted values in `cluster/habits`](purge-leaves-habits.md)
- [A purge left erased rows in the old versions of a bucket](purge-leaves-old-versions-in-s3.md)
- [A purge leaves erased rows in unfinished uploads to S3](purge-leaves-unfinished-uploads.md)
- [A purge left the rows of a stage that the catalog had forgotten](purge-misses-a-forgotten-stage.md)
- [A purge succeeded while a new disk took the deleted rows in, and hung when a node froze](purge-misses-a-rebuild-or-hangs.md)
- [Beside one full disk, a purge never ended while writes went on](purge-never-ends-beside-a-full-disk.md)
- [A purge raised a day's alert that the archive had lost some times](purge-raises-a-false-loss.md)
- [A purge of a quiet primary refills a standby that had read everything](purge-refills-a-current-standby.md)
- [Beside a full disk, a purge could wait for a copy that nobody asked for](purge-waits-for-a-copy-that-never-comes.md)
- [The Python client cannot write back some floats that it has read](python-cannot-write-back-a-float.md)
- [The Python client drops its URL's path, and misjudges a gateway's answers](python-client-behind-a-gateway.md)
- [The Python client changes a doubtful number, and cannot pass a `Decimal`](python-client-changes-numbers.md)
- [A shared Python client returns another call's answer](python-client-mixes-answers.md)
- [The Python client's `deploy` waited three minutes for a frozen node](python-deploy-stays-with-a-frozen-node.md)
- [One refusal hangs a Python process pool](python-errors-hang-a-pool.md)
- [The Python client sent an option of `None` as text](python-none-option.md)
- [The Python client could not give the read of a stored result more time](python-reads-results-without-a-deadline.md)
- [Repeating a Python insert under the key of its `Unknown` stores nothing](python-repeat-of-an-iterator.md)
- [The Python client neither found nor deleted a key that it had stored](python-spells-a-key-in-two-ways.md)
- [The Python client waited for a frozen node beyond its patience](python-stays-with-a-frozen-node.md)
- [The Python client answers for another key if `params` is a text](python-takes-a-text-for-parameters.md)
- [The Python client spent its patience on connections that the node had closed](python-tries-every-dead-connection.md)
- [Quantiles, `TH_FIELDS` and JSON names lost values](quantiles-and-json-lose-values.md)
- [Quartiles of few values in many groups are never found](quartiles-of-few-values-are-never-found.md)
- [A keyed query is replayed after the right to read was taken away](query-is-replayed-without-the-right.md)
- [After one query, a host let no long scan through while it made sums](query-keeps-a-scans-place.md)
- [A quote in a column's name turned off the looks for a long file's later pieces](quote-in-a-name-hides-a-fork.md)
- [A quoted time beside a date lost a day, and `least` compared quoted numbers as text](quoted-constants-get-the-wrong-type.md)
- [A quotient of decimals was rounded as a float](quotient-rounds-as-a-float.md)
- [A quotient became a float in a subquery or a key](quotients-travel-as-floats.md)
- [A pipe calls rows that it has just stored "already there"](racing-pipes-miscount.md)
- [A raised compaction lag hides an earlier compaction](raised-compaction-lag-hides-a-gap.md)
- [Under lowered caps, a ranking fits on six nodes and not on one](ranking-fits-on-six-nodes-only.md)
- [A table keeps values that a crash of PostgreSQL has undone](read-ahead-survives-a-crash.md)
- [A table keeps values that a restore of PostgreSQL has undone](read-ahead-survives-a-restore.md)
- [A follower's read of a row deadlocks a migration](read-of-a-row-deadlocks-a-migration.md)
- [A burst of reads of one result took nodes past `memory`](reads-of-a-result-pass-memory.md)
- [One principal's reads of stored results kept every other's waiting](reads-of-results-share-one-line.md)
- [A node that started before its peers was ready before it had compiled](ready-before-compiling.md)
- [A node called itself ready while it refused every token](ready-node-refuses-every-token.md)
- [Updates of a partition that was briefly detached are missed](reattached-partition-is-missed.md)
- [`status` asked for a rebuild that the deploy refused](rebuild-is-refused-for-memory.md)
- [A node on an empty disk is taken to be out of reach, so leaders change every 4 s and its rebuild may never end](rebuild-is-taken-for-a-cut-link.md)
- [A rebuilt node could lead before it was ready](rebuilt-node-leads-before-it-is-ready.md)
- [A retention that is recalled from the partitions after a rescue is not held](recalled-retention-is-not-held.md)
- [A receipt named the largest partition as the slowest](receipt-names-the-largest-partition.md)
- [A table that comes back as `recovered_ID` expires by its partitions' retention](recovered-table-expires.md)
- [Recovering a forgotten table erases the rows of its partitions that survived whole](recovery-erases-the-newer-generation.md)
- [WITH RECURSIVE could not multiply a numeric](recursion-cannot-multiply-a-decimal.md)
- [A recursion that carried a quotient was refused](recursion-of-a-quotient-is-refused.md)
- [Commands take a redirect for success](redirect-counts-as-success.md)
- [References into a tally or a Map, and views of their keys, dangled](references-into-tallies-dangle.md)
- [After a refill, an unfinished load doubled its rows or brought erased ones back](refill-after-an-unfinished-load.md)
- [After a refill, a reordered pipe doubled its rows](refill-forgets-first-rows-of-pipes.md)
- [Rows that an update moved to another Delta partition are doubled when that is filled again](refill-in-another-partition.md)
- [The recipe for a new schema lost writes, and doubled loaded files](refill-loses-writes.md)
- [Other rows hid the loss of a row in a new partition](refilled-partition-hides-a-row.md)
- [The Python client reports a stored write as refused if a gateway turns its repeat away](refusal-hides-an-open-attempt.md)
- [Refusals told a mere caller the other columns of a table, and a count of its rows](refusals-tell-of-the-table.md)
- [A drop or a shorter retention that could not be made stopped all writes to its table](refused-change-closes-table.md)
- [A `declare-lost` that was refused under a key could apply when repeated](refused-declaration-is-forgotten.md)
- [A refused FETCH skipped its rows](refused-fetch-skips-rows.md)
- [A file that was refused with `same_start` first overwrote the other file's updated rows](refused-file-replaces-rows.md)
- [A grown file that was refused for a conflict took the claim of the stored one](refused-file-takes-the-claim.md)
- [A refused `promote` has already stopped the primary](refused-promotion-stops-the-primary.md)
- [A node ended when the system refused it one more thread](refused-thread-ends-the-node.md)
- [A write that got `422` or `413` stored some of its rows](refused-write-stores-some-rows.md)
- [An only node that has rebooted a hundred times takes more than its `memory`, with no rows at all](reigns-take-an-only-node-past-its-memory.md)
- [A second header is set aside as a bad row, and later values go into the wrong columns](rejected-header-swaps-columns.md)
- [A rejected update from Debezium that moved its row left it twice](rejected-move-doubles-a-row.md)
- [Through relays, a top-K on an idle cluster gets `503 overloaded` for good](relay-and-host-fill-one-store.md)
- [On a disk that other files had filled, dropping a table freed nothing](relief-blocks-a-drop.md)
- [A table that is made again with another `order_by` changes a `key` function's answer](remade-table-changes-a-sequence.md)
- [A follower skipped the first messages of a topic that was made again](remade-topic-loses-its-first-messages.md)
- [`%` on an `Int128` does not link](remainder-of-128-bits-does-not-link.md)
- [Nodes that left long ago make `declare-lost` fail just after an upgrade](removed-nodes-block-declare-lost.md)
- [After a restart, long-removed nodes held up revocations and declare-lost](removed-nodes-hold-up-revocations.md)
- [A rename made a follower fill a column from another field](rename-rebinds-a-followed-column.md)
- [A renamed CSV export was loaded with its apostrophes](renamed-export-keeps-apostrophes.md)
- [A renamed CSV export kept its apostrophes before `'` and tabs](renamed-export-keeps-other-apostrophes.md)
- [Logs that are only renamed lose opening rows](renamed-logs-lose-their-openings.md)
- [A renamed table became a second source, and deleted rows stayed](renamed-table-becomes-a-second-source.md)
- [The renewal of a backup's holds got `200` though no partition had it](renewal-that-reached-nobody.md)
- [After a shared certificate had expired, the advice of `status` took the renewed node out of service](renewed-node-refuses-its-peers.md)
- [After a topic had gained a partition, rows got their newest version with an old long text](reordered-placeholder-keeps-an-old-text.md)
- [A repair waits while the only zone that may take it is full](repair-waits-for-a-full-zone.md)
- [A restore into another number of partitions ran out of open files](repartition-runs-out-of-files.md)
- [After a restore into other partitions, a followed truncation erased the rows of clients](repartitioning-forgets-other-writers.md)
- [A keyed repeat that needed the newer table lost some rows and doubled others](repeat-is-numbered-anew.md)
- [A keyed repeat was read by a newer table, and doubled its rows or got `400`](repeat-is-read-by-a-newer-table.md)
- [The Python client still reports a stored write as refused, and a refused `HEAD` call as open](repeat-is-still-reported-as-refused.md)
- [The repeat of a keyed write of 0.3.0 got a final `400`](repeat-of-0.3.0-meets-new-doubts.md)
- [The repeat of a keyed write of b4b186c still gets a final `400` for three kinds of body](repeat-of-an-old-key-meets-three-refusals.md)
- [The repeat of a keyed `PUT` got `400` after the upgrade, though it had been carried out](repeated-change-is-refused-after-the-upgrade.md)
- [A repeated change gets a new `unheard` list, and not its first answer](repeated-change-lists-other-nodes.md)
- [A repeated deletion by content removed rows that were loaded since](repeated-deletion-takes-later-rows.md)
- [An order that was repeated for its whole tallies could abridge again](repeated-order-abridges-again.md)
- [A pipe that was repeated in another order doubled its rows](repeated-pipe-doubles-rows.md)
- [A reject that was read twice held up the updates of a row that had come whole](repeated-reject-freezes-a-row.md)
- [A repeated rollback could make a version without code live](repeated-rollback-installs-nothing.md)
- [A repeated `archive start` began a new archive under a lost mount](repeated-start-labels-an-empty-mount-point.md)
- [Replaced versions stopped a rollback with a final refusal](replaced-versions-stop-a-rollback.md)
- [A connector's replay lost a row of a mirror, or brought an erased one back](replay-loses-a-row.md)
- [After a rescue had lost a source's record, a compacted topic left a deleted row in place](rescue-and-a-compacted-topic.md)
- [A rescue said that tokens had ended when none had](rescue-claims-that-tokens-ended.md)
- [The rescue from a lost majority deletes the copy that it is given, and one whole disk cannot serve](rescue-deletes-its-copy.md)
- [The rescue of the catalog drops a later copy if the survivor had missed over 256 changes](rescue-drops-a-copy-far-ahead.md)
- [A rescue just after a restore ended the hold on expiry](rescue-ends-the-hold-on-expiry.md)
- [After a rescue, rows expire by a retention that had been taken away](rescue-expires-rows-by-a-forgotten-retention.md)
- [The rescue of the catalog forgets a `declare-lost` that its survivor missed](rescue-forgets-a-lost-node.md)
- [A rescue to before a swap lost the new rows](rescue-forgets-a-swap.md)
- [The rescue from a copy from when the cluster had two nodes is refused, and then times out](rescue-from-a-copy-of-two-nodes.md)
- [After a rescue, `load` called lost rows already there](rescue-leaves-a-false-position.md)
- [A follower whose record a rescue had lost kept deleted rows](rescue-loses-a-feeds-record.md)
- [A file whose record a rescue has lost is stored again](rescue-loses-a-record.md)
- [A cut-off node can be made to give up two nodes that others still hear](rescue-past-nodes-that-others-hear.md)
- [After a rescue, a feed could be neither ended nor copied again](rescue-puts-a-feed-behind-its-partitions.md)
- [A rescue gives a removed admin its rights back](rescue-revives-a-removed-admin.md)
- [After a rescue, a table kept rows of both versions of an edited file](rescue-revives-the-rows-that-an-edit-replaced.md)
- [A rescue repeats a swap in partitions that have lost the new rows](rescue-serves-half-a-generation.md)
- [A rescue did not ask the nodes that the catalog had forgotten](rescue-skips-forgotten-nodes.md)
- [The rescue of the catalog gave a healthy partition a second leader](rescue-splits-a-healthy-group.md)
- [The rescue from one disk never ends if that disk missed the last move](rescue-stalls-after-a-missed-move.md)
- [A rescue never ends if a former voter was declared lost by itself, and `status` blames the network](rescue-waits-for-an-unnamed-disk.md)
- [A rescue waits for disks of healthy nodes that were replaced long before the loss](rescue-waits-for-long-replaced-disks.md)
- [A rescue that names one disk closes no table](rescue-with-a-copy-closes-no-table.md)
- [A rescue with a copy gives a removed admin its rights back](rescue-with-a-copy-revives-a-removed-admin.md)
- [The rescue from one disk and a copy fails if the copy is from many starts before the cluster grew](rescue-with-an-early-copy-stalls.md)
- [A result group that was rescued from a fresh copy called its only replica damaged](rescued-copy-of-results-is-ahead.md)
- [Right after a rescue, a write gets a final `404` for a table that the last disk had missed](rescued-partition-denies-a-table-at-first.md)
- [Right after a rescue, a read gets a final `404` and a call a final `500` for a table that the last disk had missed](rescued-partition-denies-a-table-to-reads.md)
- [A rescued partition never learns of the changes of tables that its survivor had missed](rescued-partition-lacks-a-table.md)
- [A rescue of the standby closes every table to loads](rescued-standby-closes-tables.md)
- [`--resend` gave a lost record's id to another file](resend-gives-a-lost-id-to-another-file.md)
- [After a rescue, `--resend` stores nothing of a file that is wholly lost](resend-of-a-lost-file-stores-nothing.md)
- [After a rescue, `--resend` takes the equal rows of a body for a new file's own](resend-takes-a-bodys-rows.md)
- [Sending again what was written during a backup erased rows and brought back deleted ones](resending-after-a-restore.md)
- [An insert that is sent again after a restore can conflict, and leave deleted what it had put back](resent-insert-conflicts-after-a-restore.md)
- [An insert that is sent again after a restore is lost if the retention was lengthened before it](resent-insert-is-lost-after-a-longer-retention.md)
- [An insert that was sent again was lost if the restored cluster had been stopped before the restore](resent-insert-is-lost-in-a-spare-cluster.md)
- [An insert that is sent again is lost if the restored cluster was stopped after the restore](resent-insert-is-lost-in-a-stopped-standby.md)
- [An insert that is sent again after a restore meets a row that had expired, and is lost](resent-insert-meets-a-row-that-had-expired.md)
- [An update that was sent again after a restore erased the other values of a row that had never expired](resent-renewal-erases-other-values.md)
- [An update that was sent again after a restore failed if one of its rows had expired](resent-update-meets-an-expired-row.md)
- [An update that is sent again is refused if one of its rows was due at the backup, but not yet dropped](resent-update-misses-a-row-that-was-due-at-the-backup.md)
- [A write that was sent again after a restore ran under a later `version_by`, or later columns](resent-write-runs-under-a-later-version-by.md)
- [Writes that were sent again after a restore took back an update](resent-writes-meet-a-later-state.md)
- [After the restore of a backup of b4b186c, keyed writes that are sent again undo later ones](resent-writes-undo-later-ones-after-an-old-backup.md)
- [A reset connection and one crash end a statement as if it had ended two nodes](reset-connection-counts-as-a-lost-node.md)
- [Two restarts within a truncation erased another source's rows](restart-in-a-truncation-erases-a-loaded-file.md)
- [A restart of PostgreSQL asks for a new copy because of an old reject](restart-stops-for-an-old-reject.md)
- [A restart beside a stopped node made a fast clock the agreed one](restart-tips-the-archive-to-a-fast-clock.md)
- [An archive that is started again in its folder keeps rows that were purged meanwhile](restarted-archive-keeps-purged-rows.md)
- [A restore of PostgreSQL between two tries of a copy leaves rows that it has lost](restore-between-two-tries-keeps-lost-rows.md)
- [After a restore, `.keys()` selected by another column again](restore-forgets-former-keys.md)
- [A restore forgot the proof that an `additive` mark is wrong](restore-forgets-wrong-marks.md)
- [A Delta restore whose commit was cleaned away erased a mirror's rows](restore-in-a-cleaned-log.md)
- [The repair of old backups ran on those of this release too](restore-invents-claims.md)
- [After a restore, rows that a longer retention had saved expired before that change was sent again](restore-loses-rows-that-a-longer-retention-saved.md)
- [A restore ended well without its rows if its last step waited for a rescue, or if one node was declared lost](restore-misses-a-rescue.md)
- [A restore of a running archive could not be taken up with its printed time](restore-of-a-live-archive-cannot-be-resumed.md)
- [The restore of a once rescued cluster stops its followers](restore-of-a-rescued-cluster-stops-followers.md)
- [A restore that outlasted a rescue ended well without its rows](restore-outlasts-a-rescue.md)
- [A restore that met a bad byte and was run again doubled rows](restore-run-again-doubles-rows.md)
- [After a restore on a machine whose clock is fast, live rows count as overdue and are overwritten](restore-takes-one-fast-clock.md)
- [`restore --to` lacked a write that was slow to commit](restore-to-a-time-lacks-a-slow-write.md)
- [`restore --to` trusted one leader's clock while the catalog had no leader](restore-trusts-one-leaders-clock.md)
- [A cluster with a small `body_bytes` could not restore its own backups](restore-under-a-small-body-limit.md)
- [After a restore to a time within the first copy, deleted rows stayed](restore-within-a-copy-keeps-deleted-rows.md)
- [A follower without a witness misses a restore of PostgreSQL](restore-without-a-witness-is-missed.md)
- [After a restore, a restarted node refuses inserts while half of the nodes are down, though those are only gateways](restored-node-refuses-inserts-without-gateways.md)
- [A restored PostgreSQL was followed once its new log was long enough](restored-postgres-is-followed-across-the-gap.md)
- [Restored rows expire before the operator can keep them](restored-rows-expire-unasked.md)
- [A restored version could be listed though its files were only on former keepers](restored-version-on-former-keepers.md)
- [A leader that waits for a quota or for descriptors never hands over](restoring-leader-never-hands-over.md)
- [The result groups stay on a dead data node though another could take them, and a gateway's stop then ends all calls](result-groups-stay-on-a-dead-node.md)
- [A call's id outlasted the rights that the call had needed](result-outlasts-its-rights.md)
- [A result was typed by the values of stand-ins](result-typed-by-its-values.md)
- [A node that had lost its log kept erased results through a purge](results-outlive-a-lost-log.md)
- [Seconds of failed writes left the result store hanging for good](resume-waits-for-a-lost-flush.md)
- [At level 1, a resumed `--copy-again` kept the rows of a dropped partition](resumed-copy-at-level-1-keeps-dropped-rows.md)
- [A restore into another number of partitions loses rows when it is run again](resumed-repartitioning-loses-rows.md)
- [A retention that was set after the backup expires rows by today's time while writes are sent again](retention-that-came-after-the-backup-runs-on-todays-time.md)
- [A `--copy-again` that started again erased what others had written](retried-copy-erases-other-writers-rows.md)
- [Retries that had timed out counted against `running_calls`](retries-that-gave-up-count-as-running.md)
- [Calls that found no line were not paced in an overload](retry-storm-passes-its-bounds.md)
- [A call that fits its cap on keys got a final `422` as a node took its partitions back](returning-leaders-give-a-final-budget.md)
- [After a machine came back under a new id at its old address, every purge failed](reused-address-stops-purges.md)
- [A new file under an old name lost its first rows](reused-name-beside-its-old-file.md)
- [A replaced machine honoured a token after its revocation's 200](revocation-misses-a-replaced-machine.md)
- [A revoked token could declare lost the disks that knew of its revocation](revoked-token-declares-disks-lost.md)
- [A revoked token reads the status of a node that missed the revocation](revoked-token-reads-the-status.md)
- [A revoked token read and wrote rows during a rescue](revoked-token-works-during-a-rescue.md)
- [A migration just after the slot's snapshot gave an empty copy](rewrite-empties-the-first-copy.md)
- [A right `additive` mark with a member that nothing adds to misses deadlines after a deploy or restart](right-marks-wait-for-whole-checks.md)
- [New checks of the SDK refused right services](right-services-refused.md)
- [A rollback to a version from before an upgrade fails through a node without the toolchain](rollback-needs-the-toolchain.md)
- [A rollback that raced a removal brought the service back](rollback-revives-a-removed-service.md)
- [ROLLUP missed another spelling of its key](rollup-misses-another-spelling.md)
- [The total of a ROLLUP lost its label](rollup-total-loses-its-label.md)
- [The rotation job lost a packed file's last row](rotated-file-loses-last-row.md)
- [A rotation of packed logs stops a follower with "the compressed file is damaged"](rotated-packed-log-is-called-damaged.md)
- [The job for rotated logs stops if logs open with the same row](rotation-stops-at-an-equal-first-row.md)
- [A round float of Parquet gains digits in an integer column](round-float-gains-digits.md)
- [A correction adds a row if jq or JavaScript has rounded its `_digest`](rounded-digest-invents-a-row.md)
- [A top that fits its cap on keys got a final `422` from its rounds while a node was away](rounds-of-a-top-pass-its-cap-on-keys.md)
- [A row of CSV with only spaces was dropped in silence](row-of-spaces-is-dropped.md)
- [A read of rows can lose every race for a place, and is told that there is no leader](row-reads-wait-by-luck.md)
- [Rows above the header are dropped](rows-above-the-header-are-dropped.md)
- [Rows that came just after a change of columns stopped a follower](rows-just-after-a-change-of-columns.md)
- [A rescued partition never learns of a table whose job was still running at the `declare-lost`](running-table-job-skips-a-rescued-partition.md)
- [A call that a running tally served counted half of a transaction](running-tally-counts-half-a-transaction.md)
- [After a hand-over a call showed a write, and a later call lacked it](running-tally-passes-the-new-leader.md)
- [`tallyhost test` merged the first rows of sample files that start alike](sample-files-that-start-alike-share-rows.md)
- [`tallyhost test` lost a column that a sample's path names](sample-loses-its-folders.md)
- [A second pass from a saved iterator saw no rows](saved-iterator-reads-nothing.md)
- [A call that can never fit gets `503 no_memory`, and a lone one can wait for its own reservation](scan-waits-for-its-own-call.md)
- [A job that keeps dropping a scratch table makes every backup fail](scratch-table-stops-backups.md)
- [On a short disk, a scrub or purge makes a drop free nothing](scrub-blocks-a-drop-on-a-short-disk.md)
- [The SDK cut or changed numbers in silence](sdk-doors-lose-values.md)
- [A second header was stored if the numeric columns had numbers as names](second-header-of-years.md)
- [A deploy under another name lifts the check of a table's order](second-name-lifts-the-order-check.md)
- [A second pass over rows got some of them, or none](second-pass-sees-some-rows.md)
- [A second run of `restore` let the first finish after a rescue](second-restore-hides-a-rescue.md)
- [The second run for a fine time sees the first run's statics](second-run-shares-statics.md)
- [`tallyhost test` dropped a table's second sample file](second-sample-file-is-dropped.md)
- [A right list of two tables with a large `cpu_ms` always got `504`](second-search-passes-the-deadline.md)
- [The nodes' secret gave the admin's token, and no line was logged](secret-gives-the-admins-token.md)
- [A table's join with itself, and one under a string argument, escaped the trial](self-join-escapes-the-trial.md)
- [Two separate `declare-lost` commands add up to the rescue of a partition](separate-declarations-add-up.md)
- [A series of months from a first day was refused](series-of-months-is-refused.md)
- [A 32-bit `long` wrapped, and reads out of bounds gave numbers](services-are-unchecked.md)
- [A session stayed with a node that was cut off or had handed over](session-stays-with-an-unready-node.md)
- [What a node set aside as damaged keeps deleted rows until a purge](set-aside-files-stay.md)
- [A compaction within 5 s behind a live follower is taken for a transaction](short-compaction-gap-is-missed.md)
- [A rotation by copy and truncation took rows back](short-copy-of-a-log.md)
- [A node whose disk is below its reserve keeps deleted rows for as long as that lasts](short-disk-keeps-deleted-rows.md)
- [A full node never heard of a drop, and a repair needed room for two copies](short-disk-takes-no-copy.md)
- [Short regular expressions were too long](short-expressions-are-too-long.md)
- [A pause of under 250 ms let a write apply after its deadline](short-pause-lets-a-write-in-late.md)
- [Rows with a short text in neighbouring columns can get one `_digest`](short-texts-share-a-digest.md)
- [An `additive` stage was refused for ever where a plain run was answered](shortcuts-without-a-way-back.md)
- [A table counted as current when its topic was made again with fewer messages](shorter-topic-counts-as-caught-up.md)
- [A top that needs a shuffle is never answered while a link between two hosts is cut](shuffle-fails-beside-a-cut-link.md)
- [A signal between two sessions left half a transaction](signal-between-two-sessions.md)
- [A subquery took its userId for the outer user_id](similar-name-hides-an-outer-column.md)
- [SIMILAR TO misread a named class](similar-to-misreads-a-named-class.md)
- [NOT of a grouped condition got 500](simplification-looks-into-a-key.md)
- [A simulated thread read a listener that had ended](simulated-thread-keeps-an-ended-listener.md)
- [Simulations of overload crashed once leases knew their call](simulated-threads-share-a-holder.md)
- [Two files that start alike and are loaded at the same moment share those rows](simultaneous-files-share-rows.md)
- [A LocalTop whose constructor skips does so in every partition](skip-in-a-constructor.md)
- [A skipped row is "already there" once its rival is deleted](skipped-row-is-called-stored.md)
- [Nodes that never got a group count as its disks](sleeping-newcomers-vouch-for-a-copy.md)
- [Families and change logs of slices were outside `memory`](slices-outgrow-memory.md)
- [Slices gave a final `budget` to a `LocalTop` that a scan answers](slices-refuse-a-local-top.md)
- [While the cluster took a second for each batch, a follower sent one row at a time](slow-answers-make-a-follower-send-single-rows.md)
- [With one slow clock and one stopped node, `restore --to` gave a later state](slow-clock-and-a-stopped-node-misdate-the-archive.md)
- [One slow clock stopped expiry in the partitions that its node led](slow-clock-stops-expiry.md)
- [A slow copy is thrown away and starts again for ever](slow-copies-start-again.md)
- [A crash loop with pauses between its runs is replaced far too late](slow-crash-loop-is-not-replaced.md)
- [A deploy that slept brought back a removed service](slow-deploy-revives-a-service.md)
- [A slow folder is taken for a silent one](slow-folder-is-taken-for-silence.md)
- [Over a line of 10 Mbit/s, `load` never stores a row](slow-line-loads-nothing.md)
- [On a busy machine, `archive stop` waited far longer for a broken archive](slow-tries-stretch-a-stops-patience.md)
- [With a small row cache, a small update holds its partition for over 30 s](small-cache-stalls-an-update.md)
- [Small updates of wide rows, and small writes to many tables, took a node past its memory at every start](small-entries-outgrow-memory.md)
- [A right join by `card * 24 + hour` got `wrong_join`](small-packed-key-is-refused.md)
- [Three small misreadings of Parquet](small-parquet-misreadings.md)
- [Steady reads of rows starve one whose limit is above 10,000](small-reads-starve-a-large-one.md)
- [A small JSON body or a long list froze the loop, and long names grew the catalog](small-requests-freeze-the-loop.md)
- [Small writes outrun an archive, and leave times that cannot be restored](small-writes-outrun-the-archive.md)
- [A sort of two doubles by an integer comparator gives a wrong answer](sort-cuts-two-doubles.md)
- [A sorted DISTINCT was refused in a UNION](sorted-distinct-in-a-union.md)
- [A new source of PostgreSQL counted as current before its copy began](source-is-current-before-its-copy.md)
- [The span between two fine times is wrong by their rounding](span-between-two-fine-times.md)
- [Timing decides whether a call with many windows is refused for good](spare-capacity-refuses-a-call.md)
- [Usual spellings of times were refused](spellings-of-times-are-refused.md)
- [A call that fits `call_bytes` gets a final `422` while two nodes stand in for one](split-shares-pass-call-bytes.md)
- [SQL cut names to 63 bytes](sql-cuts-long-names.md)
- [A node with a stale catalog vouched for an old copy, though the seeds were right](stale-node-vouches-for-an-old-copy.md)
- [A short stall of one cell gave a final `422` to a call that fits `call_bytes`](stalled-cell-gives-final-budget.md)
- [A keyed insert is stored twice if the restore's own admin is put between its first use and its repeat](stand-in-admin-doubles-a-repeat.md)
- [A call that fits `memory_bytes` or `keys` got a final `422` while a node was away](stand-ins-pass-memory-and-keys.md)
- [The runs with stand-ins failed right reducers](stand-ins-trap-right-reducers.md)
- [A standby cannot list a table's sources](standby-cannot-list-sources.md)
- [A standby that answers during a restart breaks the feed](standby-is-taken-for-a-lost-slot.md)
- [A standby tells PostgreSQL's clients that it is a primary](standby-passes-for-the-primary.md)
- [A standby on a slow link reads the same segments for ever, and a fast one passes its memory](standby-reads-the-same-segments-for-ever.md)
- [A promotion took the standby's own stall for the primary's death](standbys-own-stall-passes-for-death.md)
- [`--if-changed=rotated` doubled a corrected file](standing-option-doubles-a-file.md)
- [Hosts that are all starved pass their leaders around, and a host that was away gets them back late](starved-hosts-pass-leaders-around.md)
- [One statement read one partition at two moments](statement-reads-two-moments.md)
- [A statement got `503` for memory that it held itself](statement-waits-for-its-own-memory.md)
- [`status` blamed a new base for an archive that was only catching up](status-blames-a-new-base.md)
- [`status` called a node `ready` whose `/readyz` failed](status-calls-a-cut-off-node-ready.md)
- [`status` called a plain archive encrypted](status-calls-a-plain-archive-encrypted.md)
- [Status said that all was well with an expired certificate](status-hides-expired-certificates.md)
- [Status and /readyz passed over missing, damaged and stalled replicas](status-hides-unsound-replicas.md)
- [`status` takes a node of another wire version for one that is down](status-misses-another-wire-version.md)
- [`status` offered a restore while a whole replica was serving](status-offers-a-restore-beside-a-whole-replica.md)
- [`status` misses a full node whose reserve is larger than the asked node's](status-uses-its-own-disk-reserve.md)
- [Steady writes on a starved node kept a purge from ending](steady-writes-starve-a-purge.md)
- [`SIGTERM` cuts an answer that is still being sent](stop-cuts-a-large-answer.md)
- [`SIGTERM` cuts running calls after two seconds](stop-cuts-calls-after-two-seconds.md)
- [An archive that is stopped during its outage leaves two primaries](stop-in-an-outage-leaves-two-primaries.md)
- [`SIGTERM` took a minute while a long call ran](stop-outlasts-its-limit.md)
- [`DELETE /v1/archive` stopped an archive that lacked confirmed writes](stop-over-http-does-not-wait.md)
- [The message of a stopped function could skip its caller](stop-skips-a-caller.md)
- [A follower that stopped within a large transaction left calls at 503](stop-within-a-large-transaction.md)
- [A follower that stops in its copy blocks a change of the number of partitions](stopped-copy-blocks-repartitioning.md)
- [A follower that stopped for good left a transaction in some partitions only](stopped-follower-leaves-a-cut-batch.md)
- [A cluster that is stopped and started five times by its operator counts as a crash loop](stops-on-request-count-as-a-crash-loop.md)
- [A gateway in a storm of retries had no slack left](storms-leave-gateways-no-slack.md)
- [Without a token, declared bodies, half handshakes and silent connections stopped a node](strangers-use-up-room-and-descriptors.md)
- [Two stray quotes between commas or semicolons swallow the rows between them](stray-quotes-swallow-rows.md)
- [A node that had lost its log keeps erased results for good, unless someone purges](stray-results-never-go-unasked.md)
- [A stripped module of an earlier SDK was not named for a rebuild](stripped-module-escapes-the-warning.md)
- [A partition without a majority made the archive stop writes to the others](stuck-group-paces-the-others.md)
- [A subquery could not name a key of `ROLLUP`](subquery-misses-the-keys-of-a-rollup.md)
- [The latest row of one customer, as a subquery, ends with `budget`](subquery-reads-rows-for-all-outer-keys.md)
- [After a purge, the files of sums confirmed a guess of a filter's value](sums-confirm-a-filters-value.md)
- [After a reboot, the survivor of a rescue takes the catalog of a lost disk, and serves nothing](survivor-takes-the-catalog-of-a-lost-disk.md)
- [A suspended machine trusted revoked tokens after it woke](suspended-machine-keeps-its-lease.md)
- [A follower misjudges where a column stands in the log](swapped-names-after-a-dropped-column.md)
- [A table adopted another table's key file, so reads and deletes by key hit the wrong rows](table-adopts-anothers-key-file.md)
- [A table that is hashed by a domain column stopped its follower](table-hashed-by-a-domain-stops-a-follower.md)
- [A table that was made and altered while a backup took its holds was saved with a later definition than its rows](table-made-while-a-backup-starts.md)
- [An insert into a table that was replaced in a backup's first moment goes into its successor when it is sent again](table-replaced-in-a-backups-first-moment.md)
- [A move that is taken back gives one zone two of a partition's three voters](take-back-puts-two-voters-in-one-zone.md)
- [A follower without a proof rejects good changes of stored keys](takeover-rejects-a-good-delete.md)
- [Tallies of calls that had ended shut out other tops until their deadlines](tallies-of-ended-calls-stay.md)
- [A `TallyVia` that fitted was refused after a restart, a changed label or added nodes](tally-via-counts-once-for-each-host.md)
- [The test of a fork beside one sound node failed in about one run of 15 on a busy machine](test-of-a-fork-races-its-write.md)
- [The test runner could move a step before it had its cores](test-step-is-moved-before-it-has-its-cores.md)
- [A reducer that tests an absent argument against a null is refused](tested-absent-argument-is-refused.md)
- [Tests of calls with many windows get `504` beside other tests](tests-of-windows-starve.md)
- [`--backslashes=escape` stripped quotes from values](text-format-loses-quotes.md)
- [The advised `min.compaction.lag.ms` does not end the stops](the-advised-compaction-lag-still-stops.md)
- [After a mixed load, an idle node refused large calls for want of memory](thread-caches-keep-a-nodes-memory.md)
- [The trial still takes a tie for a wrong join if the inputs have unlike columns](tie-between-unlike-inputs-is-refused.md)
- [The best cards of two tables through a `Top` got `wrong_join`](tie-through-a-top-is-refused.md)
- [`ts <= 23:59:59.9999999` counted the next midnight](times-finer-than-a-microsecond.md)
- [`load` and `table delete --rows` take a title for the header](title-is-taken-for-the-header.md)
- [On a tmpfs or an overlay, every read of stored sums counts as a miss](tmpfs-reads-count-as-misses.md)
- [`std::to_string` of a double built, but could not be deployed](to-string-imports-files.md)
- [After a restore, a token that was asked for under its earlier key got `200` and did not work](token-key-after-a-restore.md)
- [A token without rights saw values of rows and exact counts](tokens-without-rights-see-rows.md)
- [A stale message brought back a row that a tombstone had deleted](tombstone-forgets-the-stored-version.md)
- [A tombstone deletes another row than its own](tombstone-key-ignores-the-zone.md)
- [Tombstones stopped a restarted follower at every start](tombstones-stop-a-restarted-follower.md)
- [The top of each group was refused once nodes were added](top-of-each-group-stops-fitting-on-more-nodes.md)
- [A top ten with sketches was refused once nodes were added](top-with-sketches-stops-fitting-on-more-nodes.md)
- [A new reading of a topic erased the rows that had been deleted and made again](topic-read-anew-loses-reborn-rows.md)
- [The mirror of a topic that had gained partitions kept old values](topic-that-gained-partitions.md)
- [Totals and second headers are stored as rows, and a title passes for the header](totals-and-second-headers-become-rows.md)
- [A totals row with an empty key was stored in the table that was proposed for it](totals-row-in-a-proposed-table.md)
- [The join trial's late times and negative numbers make right stages miss their deadline](trial-loops-on-late-times-and-negative-numbers.md)
- [The join trial misses a join of one table whose first pass marks keys by a rare value](trial-misses-a-self-join-by-a-mark.md)
- [A wrong join is published if it counts only nulls, or amounts in some ratio](trial-misses-joins-on-nulls-and-shares.md)
- [A wrong join with an everyday condition on times is published](trial-misses-joins-on-times.md)
- [A wrong join that compares the partition keys of its two sides is published](trial-misses-joins-that-compare-keys.md)
- [A wrong join by equal values that compares its keys is published](trial-misses-ordered-joins-of-equal-values.md)
- [A wrong join by a code is missed beside a sum of doubles, or in a slow function](trial-misses-slow-joins-and-large-codes.md)
- [The join trial of a stage with a tie takes the call's whole deadline](trial-of-a-tie-passes-the-deadline.md)
- [The join trial refuses a difference of doubles if an argument is a long id](trial-refuses-a-difference-of-doubles.md)
- [The join trial refuses a right join by `card << 32 | txn`](trial-refuses-a-packed-key.md)
- [The join trial still refuses a difference of doubles if the reducer divides or rounds it](trial-refuses-a-ratio-of-doubles.md)
- [The join trial refuses the first rows of a table that is read twice, if the sort is not stable](trial-refuses-an-unstable-sort-of-one-table.md)
- [The join trial refuses the first k rows of several tables for many k](trial-refuses-the-first-rows-of-several-tables.md)
- [The join trial refuses the latest ten rows of two tables](trial-refuses-the-latest-rows-of-two-tables.md)
- [The join trial refuses two passes that sum in a `double` if an argument has 18 digits](trial-refuses-two-passes-with-a-huge-sum.md)
- [The truncation of one partition erased its rows in the mirror](truncated-partition-erases-history.md)
- [A truncation and a new default stopped a follower of PostgreSQL](truncation-and-a-default-stop-a-follower.md)
- [A followed truncation erased the rows of an ended topic](truncation-erases-an-ended-topics-rows.md)
- [A followed truncation erased the rows of other clients](truncation-erases-other-writers-rows.md)
- [A followed truncation erased rows that `on_conflict=update` had added](truncation-erases-rows-that-an-update-added.md)
- [24 hours were 23 in a session](twenty-four-hours-were-23.md)
- [A second process under a node's id went unnoticed, threw out the rightful one, or cut its links](twins-of-a-node.md)
- [A backup ended well and could not be restored, because a second one shared its folder](two-backups-into-one-folder.md)
- [With one name defined in two files, a route ran the other's code](two-definitions-of-one-name.md)
- [The roundings of two fine times cancel out](two-fine-times-cancel-out.md)
- [A file is stored again if its earlier reading differed in two ways](two-old-readings-double-a-file.md)
- [Two passes that choose candidates for the next round are refused as a wrong join](two-passes-are-taken-for-a-self-join.md)
- [After two rescues from one copy of a disk, a new table has the rows of a forgotten one](two-rescues-skip-the-same-ids.md)
- [Two restarted nodes date the archive by the slower clock](two-restarted-clocks-misdate-the-archive.md)
- [Two text keys of PostgreSQL become one row](two-texts-become-one-key.md)
- [After a restore, two wrong clocks of six overwrote live rows](two-wrong-clocks-of-six.md)
- [A follower misses a new type that needs no rewrite](type-change-without-a-rewrite-is-missed.md)
- [A question that nobody answers lapses at the next rotation](unanswered-question-lapses.md)
- [One byte without a form in UTF-8 stopped a follower for good](unconvertible-byte-stops-a-follower.md)
- [A refused load took back rows that its twin was acknowledged for](undo-deletes-acknowledged-rows.md)
- [Unfinished requests took a small node past its memory](unfinished-requests-fill-a-node.md)
- [A UNION that names outer columns got 500 over a large table](union-in-a-subquery-gets-500.md)
- [A new unique index doubles a followed row](unique-index-doubles-a-row.md)
- [A call without a key ran again each time that its node sent it again](unkeyed-call-runs-again.md)
- [A call without a key waited for a lost result group, although others served](unkeyed-call-waits-for-a-lost-group.md)
- [A join of unlike tables through a variable was published](unlike-tables-join-through-a-variable.md)
- [A service that no node can load keeps a drain from ending](unloadable-service-stops-a-drain.md)
- [A follower misses an unlogged load after a truncation](unlogged-reload-is-missed.md)
- [A follower misses the changes of a table that was unlogged for a while](unlogged-spell-is-missed.md)
- [A copy that was no longer needed kept deleted rows past a purge](unneeded-copy-outlasts-a-purge.md)
- [A block that could not be opened never counted as damage](unopenable-block-stops-calls.md)
- [A tombstone that nobody had read counted as read, and its row stayed](unread-tombstone-counts-as-read.md)
- [On short disks, sound replicas deleted their blocks after a passing `EIO`](unreadable-blocks-make-room.md)
- [A broken copy whose removal failed keeps deleted rows through every purge](unremoved-copy-outlasts-a-purge.md)
- [A migration that waited for a standby showed in some rows](unseen-migration-spells-later-rows.md)
- [Answers that were read slowly took memory without bound](unsent-answers-pass-memory.md)
- [The id of a call that never started got `410` in place of `404`](unstarted-call-counts-as-expired.md)
- [Under an unstated identity, a repeated delete of Debezium erases a newer row](unstated-identity-drops-a-deletes-version.md)
- [The upgrade made a Delta mirror copy, and erased rows came back](upgrade-copies-a-delta-mirror.md)
- [A row whose move 0.7.0's follower had half done was doubled](upgrade-doubles-a-half-moved-row.md)
- [The upgrade does not mend a catalog that an earlier release's rescue froze](upgrade-leaves-a-frozen-catalog-split.md)
- [An upgrade step doubled rotated logs](upgrade-note-doubles-rotated-logs.md)
- [The test of an upgrade counted a deposed keeper's base](upgrade-test-counts-a-deposed-base.md)
- [After an upgrade, a purge left erased results on nodes that their group had left before it](upgraded-node-keeps-erased-results.md)
- [A follower keeps the rows of a Delta file that was rewritten and vacuumed while it was down](vacuumed-rewrite-is-missed.md)
- [Three kinds of valid module could not be deployed](valid-modules-are-refused.md)
- [`value_or` still cut integers, and its check breaks a header that comes first](value-or-checks-few-types.md)
- [Well-defined C++ gave a wrong sum, since clang miscompiled a vector shift](vectoriser-miscompiles-shifts.md)
- [A change of `version_by` made a mirror forget its erasures](version-by-makes-a-mirror-forget.md)
- [A new `version_by` that waited for one partition had replaces refused in all the others](waiting-alteration-refuses-replaces.md)
- [One flow's waiting calls shut out every write of over 1 MiB at their node](waiting-calls-shut-out-writes.md)
- [Statements that wait for a lost partition keep replaced rows in memory](waiting-statements-pin-replaced-rows.md)
- [Statements that wait for a lost partition take all of a node's connections](waiting-statements-take-all-connections.md)
- [Writes for a partition that is down get the others refused](waiting-writes-shut-out-sound-partitions.md)
- [Writes that wait for a lost partition take all of a node's connections](waiting-writes-take-all-connections.md)
- [After one cold overrun, cheap calls of the route missed every deadline](warming-feeds-itself.md)
- [One row of an answer had no bound](wide-row-fills-a-node.md)
- [Wide rows that were sent again in another order held their partition for minutes](wide-rows-sent-again.md)
- [A widening made a follower send a file again, or stop for good](widening-sends-a-file-again.md)
- [row_number() over () ignored the order of its subquery](window-ignores-the-order-of-its-subquery.md)
- [A few calls with several windows take a node to three times its `memory`](windows-flood-memory.md)
- [A call with many windows waits for memory that it holds itself](windows-wait-for-their-own-memory.md)
- [A function went on running after its call had failed](withdrawn-function-runs-on.md)
- [Witnesses pass a leader whose folder has run elsewhere](witnesses-pass-outdated-leader.md)
- [After a burst of writes the cluster stored and answered nothing](write-burst-collapses-the-cluster.md)
- [A node that missed a table's change lost a write, or stored it in another column](write-by-an-old-table-gets-200.md)
- [Another body under a write's key passes for the first](write-fingerprint-collides.md)
- [A write applied twice when its node had a longer deadline than the leader's memory](write-outlives-its-id.md)
- [A write that spanned a drop and a create was half stored, and a repeated delete erased the new table's rows](write-spans-a-drop-and-a-create.md)
- [A grown file without a claim was refused because another write was under way](write-under-way-stops-a-grown-file.md)
- [A write waited for a wave past its deadline](write-waits-for-a-wave.md)
- [A writer can end another writer's replacement](writer-ends-anothers-replacement.md)
- [A writer removed the blocks that a late head then named](writer-removes-the-era-of-a-late-head.md)
- [One wrong bit on each node takes out result groups that have sound replicas](wrong-bits-take-out-sound-result-groups.md)
- [A wrong join beside a list of the first rows was published](wrong-count-beside-a-list.md)
- [A node that starts under another id deletes its replicas](wrong-id-erases-folder.md)
- [A wrong `additive` mark that showed only on rare rows was never caught](wrong-mark-on-rare-rows.md)
- [Zeros in place of a zstd file's last frames passed for padding](zeroed-zstd-frames-pass-for-padding.md)
- [A zone took its leaders back before its links](zone-leads-before-its-links.md)
- [Zones whose names have no slash did not exist](zones-without-a-slash.md)
- [A call's 504 comes just before its deadline, and its retry is late](a-504-comes-before-the-deadline.md)
- [A purge left files of sums after one error of the disk](failed-drop-keeps-sums.md)
- [A kept window could outlive a purge](window-put-back-after-a-purge.md)
- [A kept window could hold erased values after a purge](a-window-outlasts-a-purge.md)
- [Many busy partitions cost a host all its kept windows](many-trails-drop-all-windows.md)
- [A first scan went on for ten seconds after its caller had gone](a-first-scan-outlasts-its-caller.md)
- [A call whose own node had died went on until its deadline](work-outlasts-a-dead-node.md)
- [One lost answer could leave a node's calls without a coordinator](a-lost-probe-strands-calls.md)
- [Compaction waited for a thread of the lowest priority](compaction-waits-for-a-step-of-sums.md)
- [The largest requests at once took a node of 512 MiB past its memory](a-mix-takes-a-small-node-past-its-memory.md)
- [A hand-over makes calls late if the hosts' files exceed their memory](a-cold-taker-makes-calls-late.md)
- [A host that borrowed a leader became the last](a-borrower-adds-up-all-its-windows-again.md)
- [The counts of cuts took up to 0.8 MB for each partition and table](counts-of-cuts-take-memory.md)
- [A write to all partitions is refused beside a cut link, and refusals come late](wide-write-is-refused-beside-a-cut-link.md)
- [`cluster up` took a node that was starting for one that had stopped](a-starting-node-passes-for-stopped.md)
- [A node whose disk fills to the last byte takes no smaller copy](a-node-fills-its-reserve-and-stays-full.md)
