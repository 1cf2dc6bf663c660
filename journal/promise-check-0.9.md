# The promises of 0.9.0

There were four checks: of swaps, loads and rescues; of [stored sums, the admission and SQL](#stored-sums-the-admission-and-sql); of [sums alone, PostgreSQL's protocol and the standby](#sums-alone-postgresqls-protocol-and-the-standby); and of [columns, lending and wide waves](#columns-lending-and-wide-waves). None met a loss or a wrong answer in a record.
[The last](#the-final-check) ran after the last fix, and was clean.

A model that had written none of the code listed what this release adds, changes and withdraws, and judged the records of 12 runs on real processes: 59,471 answers and 554 swaps, with no violation.
One new promise was broken, which came from reading the code: a purge missed a stage that a rescue had forgotten. It is mended. S4 fails as before.
No run had PostgreSQL, Kafka, Delta, S3 or mixed releases, so the promises about those rest on the project's own tests.

The ids are those of [the last check](promise-check-0.8.md). "Held" means that the checks met no violation, and the number after it counts them. Many promises have clauses that no check reached.

## The runs

The machine was busy with other work, so nothing here says anything about speed. All but the large run shared four cores.

| Cluster and faults | Commit | Faults | Swaps | Answers |
|---|---|---|---|---|
| 5 nodes; cut links, pauses, slow disks and wrong clocks | 426bf784 | 12 | 23 | 2,917 |
| 5 nodes and a gateway; chiefly replacements, with leaders paused and cut off, and old disks | 426bf784 | 39 | 55 | 3,900 |
| 5 nodes with an archive; a time of it, its end and a backup are restored | 426bf784 | 17 | 26 | 4,022 |
| 3 nodes, of which two lose their disks and are declared lost | 426bf784 | 7 | 59 | 6,976 |
| 5 nodes; a draw from all faults | 426bf784 | 43 | 49 | 5,922 |
| 5 nodes; empty and old disks, kills of all; every type, and racing writes | c28d2bbf with the mend below | 47 | 66 | 5,602 |
| 5 nodes; the loss of unsynced bytes | c28d2bbf with the mend below | 83 | 57 | 5,689 |
| 5 nodes and 2 gateways, through relays; overlapping faults | 5ba39e2b | 70 | 59 | 8,950 |
| **50 nodes and 1,200 partitions**, default limits; kills, pauses, empty and old disks. No backups, purges or exports | 5ba39e2b | 16 | 34 | 1,972 |
| Rescues again, with another seed | 76d876f3 | 7 | 55 | 6,152 |
| The archive again | 76d876f3 | 22 | 28 | 3,742 |
| Replacements again | 76d876f3 | 32 | 43 | 3,627 |

Requests that were written for single promises (access, exact sums, caps, loads, addresses, deadlines, backups and the scrub) ran at 5ba39e2b. 2,193 answers raced so many writes that they were not judged.

To judge a swap, one must know when its stage opened. So each `load --replace` talks through a relay, which notes that answer, and holds the swap back for up to 2 s while clients write, repeat, delete and call.
An eighth of the commands are killed, and some race each other.

Two things show that the judge can see a fault.

- Each record was doctored, in 61 ways in all, of which 22 are new. In every run, each kind of lie that could be told was caught.
- A build without the stage's fence in the partitions gave 151 violations of SW3 in 8,780 answers: an insert was acknowledged beside a stage, and vanished.

One further run at 426bf784 gave 19 violations, and the checker was wrong. It expected tokens to outlast a rescue that [ends them](../docs/recovery.md#a-lost-majority). Its operator now gives `--keep-tokens`, and a second model found that as strict.
So the rescue that ends tokens is checked only by `tests/access`.

## New promises

| Id | Promise | Verdict |
|---|---|---|
| SW1 | A call sees one generation whole, in SQL and in a service of one or two rounds | held, 24,963 |
| SW2 | No call sees an earlier generation than another has seen, or than a finished replacement made | held, 49,902 |
| SW3 | No insert that is sent after a stage has opened is acknowledged and then vanishes in its swap | held, 31,667 |
| SW4 | No row that is erased after a stage has opened returns with it, and no deleted version with any | held, 23,157 |
| SW5 | A keyed write or delete that is repeated across a swap applies once, and gets its first answer | held, 37,304 |
| SW6 | A replacement that was given up, or has not sent its swap, changes no row | held, 24,963 |
| SW7 | A restore has one generation whole, of its time, and no stage | held, 180 |
| SW8 | A swap causes no final refusal of a call, and a replacement succeeds once the faults end | held, 24. That counts the latter; SW1 counts the calls |
| SW9 | Only inserts and updates get `409 being_replaced`, only beside a stage, and they store nothing | held, 27,193 |
| SW10 | A purge covers stages and swapped-out rows | **broken** after a rescue, and mended. Otherwise held, 21 |
| SW11 | Long windows go on after a swap, as its slices are made first | not checked |
| MR1 | A mirror refuses other inserts until it is ended | held, 1,120. The mark was set over HTTP |
| MR2 | A mirror serves deletes and repeats | held, 560 |
| MR3 | A mirror of PostgreSQL, a topic or a Delta table equals a new copy, or is copied anew, or stops and keeps its rows | not checked |
| MR4 | A partition shows all of its share of a transaction or none, or gives `503` | not checked |
| CL1 | After a costly rescue, a load stores nothing and names the way on | held, 6 |
| CL2 | Calls and HTTP writes go on in a closed table | held, 6 |
| CL3 | `source open` or `load --replace` opens it | held, 6. Not `source adopt`, `--skip-lost` or `--copy-again` |
| CL4 | Only a rescue closes a table | held, 23 |
| TU1 | No late piece of a killed load undoes a later load | held, 389 |
| FL1 | A fill sets only null columns, in one step, and keeps the version | held, 1,303 |
| FL2 | The source's next version applies after a fill | held, 1,303 |
| TI1 | A row with the stored version and other values is counted and named as a tie | held, 1,303. Over HTTP only |
| PT9 | `restore --to` refuses an undated time, and both ends that it names can be restored | not checked. No run met such a time |
| AV11 | A cluster whose folders were all adopted from copies writes no archive until `archive start` | not checked |
| LD21 | `source rename` moves the records of a file or a folder | not checked |
| AG5 | A path binds only numbers, dates and slugs, so decoding changes no valid one | not checked |

## Changed and withdrawn promises

| Id | Now | Verdict |
|---|---|---|
| W2 | Keys of writes also outlast a swap | held, 13,792 |
| VD4 | So do deleted versions | held, 13,841 |
| W9 | A replacement that begins after a delete brings the row back, unless the table has versions | held, 31,417 |
| D9 | A costly rescue also closes tables to their sources | held, 18. Always with `--keep-tokens` |
| LD9 | A name is one file. A changed file without keys is refused, and stores nothing | held, 158 |
| LD10 | **Withdrawn** for logs that keep one name. Logs with dated names lose and double no row | held, 308. Not with packed logs |
| LD11 | **`--if-changed=edited` is withdrawn.** `--replace`, or a deletion and a load, leaves exactly the new rows | held, 158 |
| LD20 | A write with a table's id also gets `404` after a swap | held, 130. Only after drops |
| LD15 | An old table also needs `source open` | not checked |
| FO4 | Replaced by MR4 | not checked |
| FO5 | In a mirror, a rejected record removes its row | not checked |
| FD4 | A renamed or changed file without keys stops the follower | not checked |
| PG1, PG6 | Copies are staged, and begin by themselves where the source still has everything | not checked |
| PG3 | Long values need `REPLICA IDENTITY FULL` | not checked |
| PG5 | **Withdrawn** for other writers' rows, as a mirror has none | not checked |
| KF4 | With `version_by`, a delete without a version stops the follower | not checked |
| KF5 | A compacted topic's key must be the primary key | not checked |
| PT1, PT4 | An undated time is refused | held, 354 |
| X12 | Without a lease, only the monitoring token and the secret open the state and the metrics | not checked |
| AG3 | Casts to `long` and `size_t` do not build; some wraps remain | not checked |
| Q5 | Quotients of exact numbers are exact | not checked |
| UP1, UP4 | Node by node only from level 2. A stopped cluster rises to it by itself | not checked |
| UP9, V9 | **Withdrawn** for services of earlier SDKs, which get `needs_rebuild` at level 3 | not checked |

## The others

**Held (124):** D1-3, D6-7, F1-4, O1-5, K1-8, K10, S1, S3, W1, W3-8, W10-11, W13, T1-2, C1-7, C9, X1, X3-5, R1-5, B1-5, E1-2, V4-5, V7, P1, FN3-5, FN7-9, SL1-2, SL7, SL11, RK1-7, RK9, RK11, WN1-3,
CA1, IX1-3, RF1-3, Q1, Q6-7, Q11, LD2, LD7-8, LD12-13, LD19, VD1-3, VD5, FO1-2, FD1-2, EX1-2, EX4, AV1-2, AV5, PT2-3, PT5-6, RP1-2.

**Broken as before:** S4, as the last check read it. Beside kills, one call moved 21,288 bytes under a `call_bytes` of 20,000. The manual applies that cap only to the merged partial.

**Broken in the last check, and not tried again in that way:** K11, S2, C10, V1-2, M1, OV1, OV6, OV9. The records met no violation of those that they judge. [Known issues](../docs/known-issues.md) has the ones that are open.

**Not checked (142):** D4-5, D8, D10-12, O6, S5, W12, W14-15, T3, C8, C11, X2, X6-11, X13-14, R6-10, B6, V3, V6, V8, V10-12, M2-3, P2-6, FN1-2, FN6, FN10-15, AG1-2, AG4, SL3-6, SL8-10, SL12, RK8, RK10,
CA2-3, IX4-5, RF4, Q2-4, Q8-10, LD1, LD3-6, LD14, LD16-18, FO3, FO6-8, PG2, PG4, PG7, KF1-3, FD3, EX3, EX5-7, AV3-4, AV6-10, PT7-8, RP3-4, UP2-3, UP5-8, SB1-8, RD1-7, OV2-5, OV7-8,
OV10, PK1-4.

## A purge after a rescue

A costly rescue forgets open stages, and the partitions keep their rows, since one may have been swapped in. A row that was then deleted and purged stayed in three blocks, although the purge succeeded.

| Option | Verdict |
|---|---|
| Drop the stages at the rescue | A node's later catalog may yet name one as the table; see [staging.md](staging.md#rescues) |
| Refuse the purge until a table is made | An erasure would wait for an unrelated step |
| **The purge gives up forgotten tables and stages, as making a table does** | Chosen. It needs every node, so no later catalog is left. It already deletes set-aside files that may be the only copy |

`test_a_purge_erases_a_row_from_a_stage_that_a_rescue_has_forgotten` failed before 5ba39e2b. Like making a table, the rule needs a disk that is still declared lost, so it misses a catalog that went back without one.

A rescue to before a swap still loses the new rows. The `500 table_missing` of a call now names `load --replace` while the table is closed.

## A second reading of changed tests

| Test | Verdict |
|---|---|
| `sim/archive_test.cc` | As strict about states. Of its 243 drawn times, 19 are refused as undated, and both ends are restored for each. It would not notice needless refusals, which `tests/archive` does with right clocks |
| `sim/upgrade_test.cc` | Weaker alone, as it lost "is refused and changes nothing". As strict together with the handshake's test and `test_a_node_that_skips_a_level_beside_running_ones_changes_nothing` |
| `tools/faultrun` | Stricter: it counts ties and judges swaps. It ignores the new list `tied`, and no client writes to its replaced table, so it cannot see a write that vanishes in a swap |

## Stored sums, the admission and SQL

Another model that had written none of the code judged 20 records with 109,245 answers. None had a loss or a wrong answer. Three runs missed a limit of time for recovery.
The machine's load was 50 to 260 on 32 cores. "Sums" is `stored_sums_percent`.

| Cluster and faults | Sums | Commit | Faults | Answers | Orders from sums |
|---|---|---|---|---|---|
| **50 nodes and 1,200 partitions**, default limits; kills, pauses, empty and old disks | 0 | eec29079 | 14 | 1,836 | |
| The same. Its partitions are nearly all too small for sums | 50 | 7336de7d | 9 | 2,168 | 985 |
| 5 nodes; a draw from all faults | 0 | 7336de7d | 37 | 7,377 | |
| Storms of retries and writes of 9,000 rows, with pauses, kills and flipped bits; twice | 0 | eec29079, 7336de7d | 46 | 11,902 | |
| The loss of unsynced bytes | 0 | eec29079 | 117 | 4,310 | |
| An archive, and two restores | 0 | 7336de7d | 18 | 8,908 | |
| Rescues; twice, and [late once](#recovery-on-a-busy-machine) | 0 | 7336de7d | 7 | 16,634 | |
| Replacements | 0 | 3cfc484c | 24 | 3,840 | |
| Summaries and tops under corrections, deletes, expiry, swaps, deploys and purges, with spoilt files of sums; twice | 100 | eec29079, 7336de7d | 56 | 14,743 | 98,634 |
| Relays and overlapping faults | 50 | eec29079 | 58 | 5,253 | 7,605 |
| Empty and old disks; every type, and racing writes | 50 | 7336de7d | 5 | 8,332 | 17,412 |
| 14 statements with joins, rows, subqueries, windows and percentiles | 0 | eec29079 | 21 | 3,687 | |
| The same. The checker hung after the nodes had stopped, so the record was judged apart | 100 | 7336de7d | 18 | 3,309 | 8,989 |

The counts below are of these 16 runs, which had 416 swaps. Another 5,030 answers raced so many writes that they were not judged. The other four runs, at 3cfc484c, were two trials and two that recovered late.
At 100 no slice was used. The lists of watched keys had 629 editions, plans ran again 1,036 times to open buckets, and orders met 118 spoilt files.

| Id | Promise | Verdict |
|---|---|---|
| D1 | Acknowledged writes survive | held, 54,289 |
| F1, K1 | A call sees every acknowledged write, and each partition once | held, 35,104. See [the fence](#the-fence) |
| F3 | No answer lacks what an earlier one showed | held, 47,536 |
| W10 | The first call after a write's deadline settles it | held, 6,164 |
| O1 | A key has one result | held, 10,978 |
| K3 | Refusals are typed | held, 112,387 |
| V1, D9 | The cluster recovers when the faults end | **late three times**, by a limit of 120 s |
| SS1 | An answer from stored sums is exact and fresh, also with damaged, old and missing files | held, 1,548. That counts only answers whose receipt was fetched and said `sums` |
| SS2 | A top from watched keys and buckets is exact | held, 903 of those |
| SL11 | Reused partials equal plain runs | held, 15,387 |
| SS3 | A purge leaves no deleted value in sums or the menu | held, 2 |
| SS4 | A failover, a deploy and a swap find their sums. Their files keep within bounds, and the menu is fair | not checked |
| S2 | What is answered in a storm is exact, and service returns | held, 2,473, beside 43,987 refusals at the door |
| OV1, E2 | **Changed:** `503 overloaded` comes at the deadline. No answer comes much later | held, 7,757, within 0.7 s. Not timed in the storms |
| OV3 | **Withdrawn:** early retries are not told apart | |
| OV2, OV8, OV11 | Goodput holds, health checks find connections, and principals get equal shares | not checked |
| Q3 | **Withdrawn** for joins, subqueries and rows | |
| QR1 | Listed rows are those of one snapshot, in order, with or without a key | held, 1,310 |
| QR2 | Rows without a key are not stored | not checked |
| QJ1 | Inner and left joins with a small table are exact and fresh on both sides | held, 911 |
| QJ2 | So are those of a table with itself by its partition key | held, 627. The table is small, so the runs do not show which way they ran |
| QS1 | `IN`, `EXISTS` and scalar subqueries | held, 1,030 |
| QS2 | `WITH`, and groups of groups | held, 326 |
| QW1 | Windows by the partition key, and over groups | held, 697 |
| QP1 | Percentiles and the other aggregates beside them are of one snapshot | held, 656. None was refused with `budget` |
| QT1 | Parameters, zones, functions, unions, and joins beyond a cap | not checked |
| UP1 | A cluster of the real 0.8.0 upgrades node by node under load, goes back, and its archive restores | held at 3cfc484c: 3,638 writes and 2,640 calls |
| K11 | A call near its caps gets no `budget` because of a fault | held, 2,100 |
| S4 | `call_bytes` bounds what a call moves | **broken as before:** 20,505 bytes under 20,000 |

The judge lets each table of each `SELECT` have its own snapshot, as the manual does. Records were doctored in 75 ways. One lie went uncaught once, because its rows were deleted 0.3 s later and so it was none. The judge now draws rows that last.

### The fence

A call's fence now waits only for what its leader has applied, the first entry of its term, and overdue entries. That covers every acknowledgement, since only the proposing leader gives one, and only after applying.

Reading found one hole. A fence that began while its leader restored a checkpoint named only the start of the term. If the replica went back once more while other groups kept that fence open, the call could read too old a version.
That takes a `fence_patience` above the 500 ms between restores, and the default is 200 ms. Such a fence now names the commit index (eec29079). The test shows the index, and failed before; no stale answer was produced.

### Recovery on a busy machine

In three runs a node was still copying partitions 120 s after a kill, a loss of power or a rescue. Copies went on, with pauses of up to 50 s. The time limit ended the first two runs, and the third recovered after 180 s.
Each passed when its seed was run again, which proves nothing about the first outcome. In the second run of the rescue, 85% of the samples of working `storage` threads waited for the shared disk, and removing a run's folder took minutes.
So the disk is the likely cause. It is not proved, and the new rules of compaction and of background work were not ruled out.

### After the last fix

The same checker ran once more on 5a535d59, with the machine to itself: ten runs side by side, and then the one of 50 nodes and 1,200 partitions, whose first start had found a port taken.
No promise was broken in 66,552 answers and 339 faults, and every run recovered in time. Three of the runs used stored sums, for 80,197 orders.

### Changed tests

| Test | Verdict |
|---|---|
| `tests/replacing/test_swaps_and_rescues.py` | Stricter. The test that asserted the loss now demands the rows, and its old assertions hold for a forgotten drop |
| `tests/windows/test_stored_sums.py` | a75f8692 weakened it, by correcting only recent rows after it had failed. 4c4a6f83 mends the system and restores the test |
| `tests/overload/test_starved_writes.py` | As strict. Only the mock's answers changed |
| `call/admission_test.cc` | The bound on the pace had gone from 16 of 60 calls to 59. It is 16 again, for calls too slow to pass the window, and exactly 32 for quick ones. The test of retries asks for 95% after 4 s, where it was 97% after 1.5 s, and bounds no latency: weaker, for a mechanism that was replaced |
| `sim/overload_test.cc` | Its bound on refusals follows the design, and the others stand. Its clients give up at the deadline, so its storm now has hardly any retries |
| `sim/held_refusal_cases_test.cc`, `call/window_test.cc` | What went belonged to early retries and to a window for each route |
| `sums/sum_runner_test.cc` | As strict. A reference scan that has lost its files gets copies of them |
| `tools/faultrun` | Stricter, as it spoils sums too. It runs at 50, so slices get half as many of its calls |

## Sums alone, PostgreSQL's protocol and the standby

A third model that had written none of the code judged 21 records with 68,352 answers. None had a loss or a wrong answer. Three runs [missed a limit of time](#late-runs).
The machine's load was 60 to 190 on 32 cores. That starved the nodes' compiler, so after the first run a wrapper gave them its earlier output for the same module. `block_rows` was 128.

| Cluster and faults | Commit | Faults | Answers | Orders from sums |
|---|---|---|---|---|
| **50 nodes and 1,200 partitions** | a75ae099 | 2 | 1,141 | 16,647 |
| A standby and a planned promotion under load. Kills, pauses, cuts, empty and old disks on both sides | a75ae099 | 19 | 5,575 | 13,747 |
| The same with a primary that is killed for good; twice | a75ae099, a27c1511 | 36 | 11,229 | 20,559 |
| The same, with a standby that is paused for up to 40 s | a27c1511 | 41 | 2,630 | 4,028 |
| Corrections, expiry, swaps and deploys, with spoilt files of sums | a27c1511 | 18 | 2,476 | 4,354 |
| 5 nodes; a draw from most faults | a75ae099 | 24 | 3,262 | 7,652 |
| The loss of unsynced bytes | a75ae099 | 33 | 1,649 | 3,145 |
| Gateways and relays; every type, and racing writes | a75ae099 | 20 | 3,578 | 15,867 |
| An archive, and restores | a75ae099 | 6 | 2,349 | 3,832 |

The counts below are of these ten runs, in which copies of recent rows answered another 18,947 orders, and 3,604 answers raced so many writes that they were not judged.
Ten earlier runs, up to c6e32fa2, had the same kinds of fault; one had only SQL over the protocol, and one 48 partitions on 3 nodes. The last run was the upgrade. In each standby's run its catalog's leader was killed during the fill and the promotion.

| Id | Promise | Verdict |
|---|---|---|
| D1 | Acknowledged writes survive | held, 24,679 |
| F1, K1 | A call sees every acknowledged write, and each partition once | held, 16,642 |
| F3 | No answer lacks what an earlier one showed | held, 18,104 |
| K4 | Tops are exact | held, 2,009 |
| W10 | The first call after a write's deadline settles it | held, 2,286 |
| O1 | A key has one result | held, 5,303 |
| K3 | Refusals are typed | held, 27,837. A query whose table is dropped meanwhile can get `500 table_missing`, which the manual now says |
| SS1 | **Changed:** sums, recent rows and running tallies are the only shortcuts, and are exact and fresh | held, 292 whose receipt said `sums`. No count shows whether running or large tallies served |
| SW1, SW2 | A call sees one generation whole, and never an earlier one | held, 1,891 |
| PW1 | SQL over the protocol is exact and fresh: simple, prepared, binary, `COPY` and cursors | held, 3,097. Only with psycopg, and without TLS |
| PW2 | After a revocation or the loss of a right, no open connection, prepared statement or unread cursor gives a row | held, 598 |
| PW3 | Faults end a connection, or give an error that may be retried | held, 656 |
| PW4 | A new token logs in on every node | held, 624 |
| ST1 | A standby's answer has every write acknowledged by its `Tallyhost-As-Of`, and nothing that was not sent | held, 7,091 |
| ST2 | It has the stored results of that time | held, 1,317 |
| ST3 | And its swaps, drops, columns and deploys. A revocation reaches it within `token_lease` | held, 8,794 |
| ST4 | It takes no write, change or keyed call | held, 1,404 |
| ST5 | Over the protocol it is no older than `token_lease` | held, 150 |
| ST6 | A planned promotion loses nothing, and keys replay their bytes | held in this run and an earlier one, each judged as one history. The repeat of a request for a token is refused, which the manual now says |
| ST7 | The old primary then acknowledges nothing, also after a restart. One that was dead stops once it is back | held, 51 |
| ST8 | After an unplanned one, rows, results and keys are there up to the reported time, and later writes can be sent again | held, 1,631 |
| ST9 | No result counts rows that are missing | held, 18 |
| ST10 | A repeated load and a followed folder lose and double no row | held, 6 |
| ST11 | A fill and a promotion outlast their leader | held, 8 |
| ST12 | A purge reaches the standby's files | held once, and [late](#late-runs). That run also had the only second fill under readers |
| ST13 | S3, damaged archives, upgrades beside a standby, the switch back, `--without-archive`, and the lag at the peak | not checked |
| UP1 | The real 0.8.0, with slices in use and its own settings, upgrades node by node under load, and the archive restores | held at a27c1511, 5,756 answers. Only times after the finish were restored |
| OV1, OV2 | The changed admission and balancer keep the goodput | not checked. Answers were exact while leaders moved |

Records were doctored in over 50 ways, of which 16 are new. In every run, each kind of lie that could be told was caught.

### Late runs

At a load of 150, one purge took 77 s on the primary and just over the limit of 120 s on its standby. In two other runs, a client had not ended 75 s after the faults; the logs show backups and purges that waited for checkpoints.
Those two passed with other seeds at half the load, which proves nothing about the first outcome. Starved background threads are the likely cause, and it is not proved. Beside an archive, most purges outlasted their run.

### Changes of the checker

| It expected | Now, by the manual |
|---|---|
| Slices, their files and their limits | Sums and theirs |
| Rotated logs and `--if-changed=edited` | Dated names and `--replace` |
| That `Tallyhost-As-Of` covers revocations. Once, just after a restart, a standby took a token that was revoked before its answer's time | `token_lease`, as the standby's author confirmed. That is weaker |
| No `500` for a query beside a drop; a token's first answer after a promotion; no `504` for a keyed call to a standby | Each of these refusals is accepted in just that case |
| An upgrade that finishes with a service of 0.8.0 | The service is built again first, as the changelog says |

### After the last fixes of nodes

Both rounds ran on a02da845 beside the whole test suite, at a load of 150 to 200, with dozens of storage threads waiting for the disk. **Neither was clean.** No judged answer was wrong, and no write was lost.

| Round | Judged answers | Outcome |
|---|---|---|
| Eleven runs at once, ended after 7 minutes | 14,838 in six runs | The run of 50 nodes and 1,200 partitions held, with two faults. Two runs recovered late, and five gave no verdict: copies of replicas and new bases had not ended after minutes |
| Four of them again, with the same seeds | 32,241, and among them 8,348 of standbys | Two held. In both runs with a standby, a replica on an old or empty disk was still behind after 120 s. The disk is the likely cause, which is not proved |

One of those also broke PW2 and PW3, 29 times: a primary that had handed over refused queries with `58000`, which clients do not retry. It now gives `57P03`. Only a test has checked that.

## Columns, lending and wide waves

A fourth model that had written none of the code extended the checker, and tried the late designs from the manual. It met no lost write and no wrong figure. **Two faults turned up, and both are mended.**

| Fault | Found by | Mend |
|---|---|---|
| After a column was dropped, `load` asked for `--unknown-columns=ignore`. With it the unchanged file was sent whole, and an erased row came back | A test that followed the refusal's advice | 02a5e7eb. That option no longer counts as another reading |
| A top-K got a final `500 partials_differ`, three times in about 18,000 answers, on leaders that had just changed | Runs with lending | fb0fd1d0. A parked subrequest had lost its ranks |

### Why the last runs were late

The same four kinds ran again with their seeds, beside an upgrade. On the disk all were late again. With their data in RAM, at a load of 160, **all four held in time.**
The disk's syncs took 1 ms at first, and 60 to 190 ms once five clusters ran on it. To tell that cause from others, a cluster in RAM had its disks emptied in turn:

| Added to each sync | `block_rows` | Until `status` was clean |
|---|---|---|
| nothing | 128 | 1, 6, 1, 6, 6, 6 and 8 s |
| 100 ms | 128 | 8 and 67 s |
| 100 ms | the default | 8, 40 and 12 s |

So it is the disk, and nothing hangs. The product multiplies it: a checkpoint and a copy sync one file after another, and tiny blocks give a group 150 files. A source that must first write a checkpoint also misses the first timeouts.
Syncing a copy's files together would help on such a disk, and was not built.

The standbys that stood still had nothing to follow. A base took minutes, the log outran the checker's `archive_log_bytes` of 4 MiB meanwhile, and so each base was spoilt before it was whole. The default is 8 GiB.
The primary's `status` named the gap. The standby's named only its lag.
Twice a client never got its answer, in runs with syncs of 100 ms or more. One repeated a call of 2.5 MB 399 times; the other was a writer, whose request was not kept. Both probably had one of the checker's short timeouts.

### Tried from the manual

| Design | Tried with | Outcome |
|---|---|---|
| Changes of columns | A table with a model, whose names pass between columns while a write races each change, under faults, through restores and on a standby. The ledger's own columns change under its service | Held. Three violations were the model's: it had accepted a row that names a column twice, or gives a text to a number |
| | Widened keys, versions and indexes with values beyond 32 bits; files without keys; one module deployed before and after two names were swapped; prepared statements | Held, but for the fault above |
| PostgreSQL's detached partitions | 260 drawn histories with 424 backlogs of moves, truncations, rewrites, refills and new partitions | No stored row was erased. 176 stops were needed, and 55 were not. Once, a row was never stored: the log had put it into a new partition, which was then truncated and refilled while detached |
| `-0.0` | 23 statements | As the manual says |
| Lending, witnesses on direct waves, writes that ride | Limits that make six hosts' waves wide, and hosts that lose half their time while others are cut off, paused or killed | Held, but for the fault above |

On the busy machine one `504` came 0.8 s after its deadline, which breaks E2. That node's loop had run up to 0.4 s late.

The changed tests up to 11a3e539 were read, and none is looser. The balancer's went with its model of load. No test now checks that a hot partition keeps a host of its own through a resize, or through the death of the catalog's leader.
[weakened-checks.md](weakened-checks.md#loads-and-followers-since-305858cc) has the loaders' tests and the reproductions of earlier bugs.

The checker changed too, and no limit or seed did. It keeps most data in RAM, where its slow syncs still apply, and its large run has 66 nodes, so that waves are wide by default. It widens no column that a module which it will deploy reads as narrow, as such a deploy is refused.

### The final check

It ran once on d26c26a6, the last change of the product: thirteen runs in two overlapping halves, and the upgrade. **No promise was broken and no limit of time missed, in 45,478 answers.**
Only a linter ran beside them, and the load was 80 to 200. Two runs had their data on the disk, and the others in RAM. Another 4,212 answers raced so many writes that they were not judged.

| Cluster and faults | Faults | Answers |
|---|---|---|
| **66 nodes and 1,200 partitions**; a pause, an empty and an old disk | 3 | 802 |
| A standby with a planned promotion; with a dead primary; one that misses purges | 133 | 16,772 |
| A draw from most faults | 31 | 2,545 |
| The loss of unsynced bytes, on the disk | 48 | 1,874 |
| Spoilt sums under corrections, swaps and deploys, on the disk | 17 | 3,062 |
| An archive and its restores | 7 | 2,214 |
| Changes of columns, with restores. Nine other runs change columns too | 17 | 3,334 |
| Wide waves on six hosts that lose time | 12 | 3,436 |
| Gateways and relays; every type, and racing writes | 20 | 2,462 |
| SQL over the protocol; copies of recent rows | 28 | 3,333 |
| The upgrade from 305858cc, node by node, with two kills | | 5,644 |

The counts below leave out the upgrade. Stored sums answered 72,640 subrequests, and recent rows 8,702. Only 21 leaders were lent.

| Id | Promise | Verdict |
|---|---|---|
| D1 | Acknowledged writes survive | held, 31,957 |
| F1, K1 | A call sees every acknowledged write, and each partition once | held, 19,450 |
| F3 | No answer lacks what an earlier one showed | held, 23,376 |
| K4 | Top-K lists are exact | held, 2,022 |
| W10 | The first call after a write's deadline settles it | held, 3,068 |
| O1 | A key has one result | held, 7,019 |
| K3 | Refusals are typed | held, 37,113 |
| V1, E2 | The cluster recovers, and no answer comes long after its deadline | held |
| SS1, SL11 | Sums are exact and fresh, and equal plain runs | held, 257 by their receipts and 4,638 comparisons |
| SW1, SW2 | A call sees one generation whole, and never an earlier one | held, 1,825 |
| PW1 | SQL over the protocol is exact and fresh | held, 2,824 |
| PW2-PW4 | Revocations hold, faults may be retried, and new tokens log in | held, 2,577 |
| ST1-ST5 | A standby has all up to its time, and takes no write | held, 9,395 |
| ST6, ST7 | A planned promotion loses nothing, and the old primary stops | held, 52 |
| ST8-ST10 | After an unplanned one, all is there up to the reported time, and loads go on | held, 1,173 |
| ST11, ST12 | A fill and a promotion outlast their leader, and a purge reaches the standby | held, 11 |
| CO1 | A change of columns is one step, and keeps every value | held, 1,709 |
| CO2 | A write that races it is stored under the earlier columns or the later, or is refused | held, 150 |
| CO3 | SQL knows only the present names, also in a text that was asked before | held, 1,716 |
| CO4 | A repeat under a key is read as the first request was | held, 226 |
| CO5 | A new schema comes with its rows, and an earlier write's repeat gets `422` | held, 47 |
| CO6 | A purge erases a dropped column | held, 4 |
| CO7 | A live service goes on through changes, and one that would break it is refused | held, 80 |
| CO8 | Restores and standbys have the columns of their time | held, 500 |
| UP1 | 305858cc upgrades under load, and its archive restores | held |
| | Rescues, full disks, TLS, S3, PostgreSQL, Kafka and Delta under these faults; goodput | not checked here |

### Many nodes as processes

The last two had heartbeats and timeouts up to 32 times the default. All had few calls.

| Nodes, partitions | Commit | Faults | Outcome |
|---|---|---|---|
| 150, 180 | b62ac1d2 | an empty disk, a reboot, and kills and pauses of up to four nodes | held, 756 answers |
| 420, 504 | e4256543 | an empty disk, and kills and pauses of up to nine nodes | held, 438 answers |
| 1,000, 1,200 | d26c26a6 | **only one:** an empty disk, which was rebuilt in 45 s | 464 answers were right. The run was ended after 4.5 minutes, while it stopped its nodes |

So 1,000 nodes gave right answers through one fault, which is thin. They need the whole machine: two earlier tries, one with the default timers, had 5 to 10 of its cores and did not form.
