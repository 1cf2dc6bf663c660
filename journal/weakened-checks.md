# Checks and promises that had become weaker

A model that had written none of these changes compared each test with its earlier form, and each page with the others. Putting the old cases
back found two bugs: [a lone call beside a silent zone](bugs/lone-call-waits-for-a-silent-zone.md), and
[a stopped copy](bugs/stopped-copy-blocks-repartitioning.md). Each changed system test then passed 20 runs of 20, eight at a time on four cores.

## Tests, from b837c4a to 3032c238

| Test or case | Verdict |
|---|---|
| Three tests that forced relays on | **Restored.** Both tests of zones also run under the default, and one failed until the system was fixed. `PathsTest` checks 399 and 400 hosts |
| `test_a_repeat_after_a_new_column_doubles_no_row` | **Restored.** It only counted rows. It now checks their values and deletes them. It names them by `_row` and `_digest`, since 0.7.0 no longer finds a keyed body by its content |
| A stripped module of an earlier SDK | **Restored,** and it passes |
| `test_a_service_of_an_earlier_sdk_cuts_no_number` | **Restored** as the expected failure that it was. The number is cut inside the module |
| A reboot while a node is gone | **Restored** as an expected failure, beside the test of `declare-lost`. [No safe fix exists](bugs/reboot-waits-for-a-dead-node.md) |
| Wrong joins | `test_joins_in_a_cluster.py` asks a cluster again. The join by another column is an expected failure: [the function says so](shapes.md) |
| Rows that a longer retention saved, after a plain backup | Strict again, in `test_a_restore_erases_no_row_unasked` |
| Writes that are sent again after a plain backup | Not restored. 0.7.0 withdrew that procedure for [the archive](archive.md), under which `tests/archive` has its cases |
| `strtol`, and `value_or` of a `long` | Strict again, in `test_the_library_does_not_cut_a_number_to_a_long` |
| Doubles that the library cuts; the largest fee | The old tests were wrong. They refused what the same C++ computes on every machine |
| `Fork.AsLargeAsTheGroupSetsNoSoundReplicaAside` | It was an expected failure that asked for a choice between two histories that look alike. `Fork.AsLargeAsTheGroupRaisesTheAlarmAndOverwritesNothing` has the same steps |
| Forks, and the survivor beside a lost disk, which vouch | As strict. Without the operator's word the node waits and no fork arises, which `test_old_and_lost_disks.py` checks. Only the survivor's test was compared line by line |
| A deletion that goes to every partition | As strict: `test_a_deletion_does_not_send_the_whole_body_to_every_partition` has the same rows and bound. The deletion of 116 million rows was not run again |
| Files of earlier releases | `test_no_file_is_loaded_until_the_old_ones_are_adopted` checks the refusal that took the place of guessing |
| A row with the header's names | `test_a_value_may_be_the_name_of_a_column` runs without the option, and is expected to fail |
| Oversized rows, on cores of their own | As strict. The bodies, refusals and bound on memory are unchanged |
| `test_the_result_store_goes_on_after_seconds_of_failed_writes` | **Stricter.** Its four seconds now begin once a write has failed, which took a second. The hang that it looks for is still a race |
| `test_outdated_leader.py` | **Stricter.** A run whose write needed all links counts as skipped, after all its checks. None of 20 did. A witness that hears of the election in another way still goes unnoticed, and the simulator's `Twins` have no such race |
| `test_calls_that_have_failed_leave_no_work_on_the_hosts` | Unchanged; [the system was fixed](bugs/withdrawn-function-runs-on.md) |
| c557541f had no test | It has `SheetSum.FindsAStringThatGetsItsCodeWhileTheSheetIsMade` |
| A rebuilt node that leads early | One function decides both conditions. Still [no test fails without that](bugs/rebuilt-node-leads-before-it-is-ready.md) |
| Bursts and `detour` on starved cores; the deadline test; the differential seeds | Not run again |
| Tests that `bugs/` names and that are gone | Two names are corrected. The other pages say which change replaced their mechanism |

## Tests since 3032c238

| Test | Verdict |
|---|---|
| A half copy in five partitions | **Restored,** and the system fixed |
| `migrated_unwatched` | **Restored.** Only the three cases whose source looks misspelled give `--unknown-columns=ignore` |
| The harness's `status()` and `metric()` | **Restored** to the admin's token. None of 832 tests that were watched used the fall-back. A test that wants the secret's token passes it |
| `attached_and_filled` | Still an expected failure, and a known issue. It had passed only under a rule that [lost updates](bugs/reattached-partition-is-missed.md). Its steps and assertion are unchanged |
| `test_earlier_files.py` | The old count expected erased rows to return, which was a bug. **Stricter** now: it also checks the rows before and after `--resend` |
| `test_other_partitions.py`, `time_zones_test.cc` | Stricter: every old assertion stays, with new cases |
| `test_old_keys.py` | As strict. Deleting eight rows proves them stored, as eight duplicates did |
| `test_neighbours.py` | As strict. A helper moved to the harness, and the bound is the same |
| `test_racing_loads.py` | As strict. A trace of both programs shows one more listing before the record is changed, so each test holds back the same request |
| `test_every_row_comes_once_though_rows_move` | It failed once with a whole export: it had paused a stand-in, after the partition had gone back to its own node. It now waits for that return. Its assertions are unchanged |
| `test_sources.py` | It is 0.7.0's again. The refusal that it expected in between turned away a log that the user had called rotated |
| `test_node_by_node.py` | As strict. The next level is counted from the records, and every assertion names it |
| `test_unfinished_files.py`, `test_load_advice.py` | As strict on rows. That an old or closed file loads without `--last-line` [was a bug](bugs/load-stores-half-a-value.md), and the refusal is now asserted |
| `test_bodies.py` | As strict. The old answers are checked under `?source=`. Without it, the old `200` [lost a sale](bugs/equal-bodies-lose-a-sale.md), so the refusal is checked, and now the stored count too |
| `test_rescue_with_an_early_copy.py` | As strict. The request gives the formation token, which it now needs. The faults and assertions are unchanged |
| `test_follow_kafka.py` | As strict. Events with whole old rows [need an option](bugs/debezium-filler-is-taken-for-a-version.md), and expect the same rows. The test of 32 partitions, which allowed two rejects, became one of 512 that allows none. A gap after a raised setting [now stops](bugs/raised-compaction-lag-hides-a-gap.md), and a later one must still pass |
| `lose_rows` | As strict. The fault is the same, with 64 tables for 16, so that some record is nearly sure to be lost |
| `test_a_job_may_run_just_after_a_rotation` | **Restored.** For logs that are copied and cut, it only answered when asked. The job that always gives its answers passes again. The one that gives none is an expected failure, since [the load must ask](alike-logs.md) |
| `test_rows_that_an_edit_had_replaced_do_not_outlast_the_repair` | Weaker on refusals, stricter on rows. The last four of 64 loads may resume, since a rescue can undo the end of a load, and their values are checked. A crash passed for resuming; **restored** by asking for status 0 |
| Two purges of `test_archive_upkeep.py`; `test_a_rescue_says_that_it_has_left_no_archive` | As strict. The first era's name is read, and it must be the only one. The set-up moved unchanged |
| `test_a_new_reading_keeps_a_reborn_row_that_a_client_updated` | Stricter. It checks the version, in the old case and seven more |
| `test_a_topic_whose_record_a_rescue_has_lost_is_not_taken_for_new` | **Restored.** The stop was checked only while no message waited. It is now checked both ways, and must store nothing |
| `test_an_unread_repeat_of_the_stored_version_revives_no_row` | **Restored.** With the new helper, a follower that stopped passed for the expected failure. Only the revived row does now |

## Tests since 8646e1e2

A model that wrote none of the changes read them up to 0e9b2d41. Another then [restored the weaker ones](#what-was-restored).

| Test or check | Verdict |
|---|---|
| `Slices.StayWithinTheirBudget`, `NoneAreHeldWhenIdleOrTurnedOff`, `SliceStore`, and the bound in `OrderRunner.GivesWhatAScanGivesWhileRowsChange` | **Weaker.** `partial_cache_bytes` still bounds `timeline::Cache`, but no test asserts its bound, its fairness or that it empties. By hand, 200 filters filled 2,085,526 of 2,097,152 bytes, with right answers |
| `Slices.GiveWhatAScanGivesForTiesAndExtremes` | **Weaker.** `TopSum` and `Adder` have large values, but no test takes ties and amounts of 2^38 to 2^63 through a top's files or the copy of recent rows. By hand, 12,951 such summaries and tops in SQL were right, on one and three nodes and under corrections |
| The repeated top of `test_call_faults.py`; the local top of `test_shortcuts_never_refuse.py`; `ACallThatAScanKeepsWithinItsCapOnKeysSucceeds` | **Weaker.** The first two no longer assert reuse, so scans alone pass them, and the third is gone. They are about caps under reuse |
| `Families.WithLongListsAreForgottenBeforeTheyFillTheMemory` | **Weaker.** No test has an item over the menu's 16 KiB |
| Two seeded tests of `OrderRunner` | **Weaker** in number: 40 seeds for 120, and 30 for 80. They ask for about as many hits a seed, and their helper now allows no retry |
| `test_a_call_can_be_explained` | **Slightly weaker.** Any cause of no reuse passes. The counts are still checked |
| A watched key's sums from rows, compared with its cells | Gone with its mechanism, as extracts lack those keys. It saw only opened buckets, and the seeded comparisons with scans remain. No test reaches what is left of it, a key in two partitions |
| `test_slices.py`, the swap's and the purge's slices, `ErasureOfRecipes` | As strict, in `test_stored_sums.py` and `StoredSums`: failover, new disk, restart, new node, drain, deploy, swap and a slow purge. They run with small blocks only |
| The other tests of `shard/tree`, `Keeping`, three of `SlowOrders`, two of `OrderRunner`; rehearsals; few moves of successors; the scheduler's upkeep; reuse under a receipt | Gone with their mechanisms. `SumRunner`, `Changes`, `Demanding` and `MenuPlanning` pin exactness, damage, fairness and slow functions. `UnderWritesThePlannedSuccessorTakesOver` keeps its deadline |
| `StoredSumsBeforeTheirLevel` | It allows files now, which `upgrades.md` tells a user to delete before going back. That nothing new is sent is still checked |
| The slowest partition of a receipt | As strict for its fault: times divided by size would never pass. It now waits for one right call |
| `Room`; the row cache's share | The numbers follow the new bounds |
| `Placement.LeavesAPartitionThatWouldMakeAnyHostHeavy` | Its bound of four replicas is new since 8646e1e2. A first form had three, and failed; four is the even share |
| Refusals of SQL | Those that went are answered now, and `sql_extras.py` and `statements/` check such statements |
| Admission, overload, `test_many_values.py`, the differential test and the fault run | Stricter. The old test of retries stays as `RepeatsThatAreNotKnownTakeLittleOfTheHostsTime`, and the last two use stored sums for all orders |

### What was restored

| Check | Now |
|---|---|
| The cache's bound, its fairness, and that it empties | `TimelineCache`, three tests |
| Ties and extremes | `OrderRunner.GivesWhatAScanGivesForTiesAndExtremes` through recent rows, and `SumRunner.WatchedTopsAgreeWithAScanForTiesAndExtremes` through files. They take the old six sizes, and count their reuse |
| Caps under reuse | The repeated top waits for ten answers from sums. `OrderRunner.ACallThatAScanKeepsWithinItsCapOnKeysSucceeds` is back. **The local top is not restored:** in 90 s of calls, its 60,000 keys with ten amounts never came from sums on both nodes. Its answers are checked |
| A filter over 16 KiB | `Demanding.AFilterWithAVeryLongListIsNotWanted` |
| The cause of no reuse | One cause again |
| The seeds of `OrderRunner` | **Not restored,** to keep the suite short. `TH_SEEDS` gives more |

All passed at once, so the gaps had hidden no fault.

`OwnRows.AWriteAmongManyTablesRenewsOnlyThoseNearItsOwn` went from 100 tables to 60 in 5ceeb766, as the ids of 100 no longer fit. It is as strict: one group is renewed, and no other.
But live tables now lie in two groups, so a write renews half of them. The test places its own ids, and does not show that.

## Loads and followers since 305858cc

A model that wrote none of the code compared `tests/loading` and `tests/follow` at 305858cc and b62ac1d2. Of 582 tests, 293 are unchanged, 114 changed and 175 gone by name.
It read the difference of each changed one. It judged the gone ones by their names beside the new ones, and read the 21 that had no evident successor. The rules are those for [files](a-name-is-one-file.md), [PostgreSQL](postgres-copies.md), [topics](one-order-for-a-topic.md) and [Delta](delta-mirrors.md).

| Tests | Verdict |
|---|---|
| Rotations, copies and edits of logs (`test_next_logs.py`, `test_drawn_logs.py`, `test_drawn_rotations.py`, parts of `test_sources.py` and `test_folder_values.py`) | Gone with the guesses, as a name is one file. Each history is now refused with nothing stored, or loads under dated names (`test_jobs.py`, `test_drawn_files.py`, `test_drawn_folders.py`) |
| `test_corrections.py` | Gone with corrections. Its promise, one version wherever the command is cut, is checked for `--replace` at every request, and was an expected failure |
| `test_lost_records.py`, and four tests of loads after a rescue | Gone with traces. The successors demand a refusal in every table, then each way on, with counts. That is stricter, as some old ones passed whether or not the load was refused |
| `test_half_copies.py`, `test_other_writers.py` | Gone, as nothing is emptied in place and a mirror has one writer. `test_postgres_copies.py` has their ends, rescues and restores, and demands the old rows during a copy where a refusal passed |
| Migrations, gaps and backlogs of PostgreSQL | As strict or stricter. What stopped the follower now costs a copy, and the tables are compared afterwards |
| Long texts that are read ahead or patched, and placeholders | Gone, as only whole rows are stored. The stop is checked for each spelling. **A promise changed:** a reject removes its row from a mirror |
| A moving row is never under both keys; it leaves before it enters | **Withdrawn** with early leaves, in favour of whole transactions. `guarantees.md` says that a call may miss or double such a row. After a crash it is still stored once |
| Readings, tombstones and gaps of topics beside `version_by` | Gone, as a table has one order. **One history is now outside the promise:** a row that is deleted and made again with a lower version, whose delete compaction has dropped, keeps its old values in silence. The manual asks for a `min.compaction.lag.ms` above the lag |
| `test_delta_rewrites.py`, most of `test_delta_logs.py` | Gone, as only the root is loaded. `test_delta_mirrors.py` compares with the live rows |
| Round floats; a bad row of a follower; `test_F1`, `test_F4` | The values that loaded are refused now, by the rule that reading makes no exceptions. The greatest exact ones load |
| The seeded tests of PostgreSQL and topics | Stricter: more faults, and a stop passes only after an erasure or a restore |

No test was loosened beyond its rule. Of the 41 losses and wrong answers known at 305858cc, each of the 39 files is marked fixed. Each that had an expected failure has a passing test of that name.
Three more had no file, and all concern data of 0.7.0; they were not tried. The expected failures that remain are refusals, bounds on memory, and two stated limits: rows that move, and a join by another column.

### Reproductions of earlier bugs

The scripts that showed the losses, wrong answers and holes of 3032c238 and of b4b186c ran on b62ac1d2: 79 and 104. Those of crashes, speed and wording did not. **None shows a new fault.** 161 are right as they stand.

| The other 22 | Why |
|---|---|
| Six that give `--if-changed` or `--if-alike=copy` | Outdated. Copies without those options store no wrong row. Copy-and-truncate now stops the follower |
| Three with long values under the default identity | Outdated: the follower refuses the table. Right under the full identity |
| Four of topics: a delete without a version, a count without a zone, a compacted topic with another key, and the reborn row above | Outdated. The first three stop, and name the way on |
| A held last line beside a newer file; a backup within a copy | Outdated. The follower stops, and no copy is visible for long enough. `test_a_backup_from_within_a_copy_has_the_old_rows` succeeds the second |
| A rescue beside a removed admin | It lacks `--secret-file`, and is right with it |
| A text in a path | Outdated: it does not compile |
| Casts that differ from DuckDB's; a sum of doubles from `0`; old spellings of the SDK; a keyed write beside a dead partition; witnesses | As at 305858cc. The first four are in the manual or are C++, and the last has a successor |

Five more pass only because their option is refused. Copies without it are right, or use `--replace`, which brings the file's values back as it says.

## Tests since 2a03e4fb

A model that had written none of these changes read each altered or removed check up to eeed027e, and ran none. All but these are as strict.

| Check | Verdict |
|---|---|
| `test_the_table_equals_its_source_or_the_follower_stops` | **Restored.** It excused a dropped partition beside any `TRUNCATE` of that round, and now only before one |
| `test_drawn_schemas` | Its seeds draw other steps, with purges and rescues. It refilled the table after a rescue without comparing it, and now compares |
| `test_calls_that_have_failed_leave_no_work_on_the_hosts` | **It reaches less.** [Its failing row moved](bugs/withdrawn-function-runs-on.md), so no host runs another partition to its end first. The bound is the same |
| `test_an_upgrade_under_load_can_be_taken_back_until_it_is_finished` | As strict about the upgrade. It no longer shows that `archive start` leaves one base |

## Contradictions

| Id | The one thing that the pages say |
|---|---|
| Z1, S4 | A partial holds rows if its service keeps them, and labels go to every host. `call_bytes` bounds both |
| Z2, S5 | 2,000 calls a second on 40 billion rows is a target that is missed. The pages agreed already |
| Z3 | A retry gets the identical result for `result_retention`, and then `410` |
| Z4, V1 | Recovery needs no operator, but for two kinds of reboot. Keeping the stronger promise would serve an old disk |
| Z5, W7 | Versions only rise under writes. A followed table equals its source, also where that lowers one |
| Z6 | A partition that is down stops the writes that have rows or their key in it. The stronger promise has its expected failure |
| Z7, V9 | Data and backups open in later releases. A service that loops over two inputs needs a rebuild |
| Z8 | The stronger one: during an upgrade either release's command serves. Each restored the other's backup of a 0.7.0 cluster |
| Z9 | A ready node is warm, or has tried for `slicing_patience`, which can be raised |
| Z10 | A successor has warm caches |
| Z11, M2 | Expiry and `restore --to` depend on the time of day |
| Z12, M1 | No limit costs exactness or durability, and some set periods. Hundreds of tables can pass `memory`, which is an open bug |
| Z13 | An export has each row once, but for one that a follower moves meanwhile, which is a known issue |
| Z14, W11 | The stronger one: half a last value is refused, and erased rows stay gone. A pipe needs `--source` to be repeated |
| Z15, S2 | Overload keeps the goodput, but for storms of dear calls or of instant retries. An early retry is held |
| Z16 | An archive holds every moment since its start or the last purge, but for breaks |
| Z17 | Deploys, restores and upgrades need the toolchain |
| Z18 | Slices take 1,280 MiB, as in `limits.h` |

## The other weaker promises

These were judged by reading. The pages agree on each, and none excuses a wrong answer.

| Id | Verdict |
|---|---|
| K9 | No mark is read, so none can be wrong. That is stronger than an audit |
| W2 | A table that is made again is another table. The guarantees now say so |
| C2, C3 | The catalog's keys must be bounded, and a deploy must compile first. Both bounds are stated |
| R2 | Without the hash of a deleted key, a late write would bring the erased row back |
| R3 | b4b186c had the two passes too. Files that may be the only copy stay, since durability comes first, and a purge removes them |
| V5 | A node that cannot read its log stops and changes nothing. Going on could drop the last copy |
| V8 | A full node gives up one copy so that erasure holds. The other replicas keep the rows |
| P1 | It never was stronger: b4b186c had the same five attempts and `patience_s` |

## A race in a test's own setup

`RocksOnSmallDisk.C2_RoomComesBackWithLessFreeThanIsAlive` failed in 4% of its runs on a busy machine, since RocksDB joins the buffers of a flush that has fallen behind.
In 23 of 24 failures the last buffers went out with the erasure, so the disk was not as full as the test requires before it begins. The test now flushes every 70 keys, and passed 600 runs. Its data and its assertions are the same.

In the other failure the files were two or three times as large, and too large to rewrite in the seventh of the reserve that the test leaves. A node keeps half of it for that. With less, expired results stay until there is room.
We first blamed compactions that start before the unflushed buffers are counted. Counting them changed nothing.

A second model read the change, and did not run it. **It is as strict in what it asserts:** the bounds are the same, the disk still has less free than is alive, and each file still spans all keys and nearly a whole buffer.
**It reaches less:** no test now meets joined files, where that one failure was the store's and not the setup's. By reading, the largest is eight buffers, or half the reserve, so it only just fits the room that a node keeps. That is untested.
