# Checking the promises of slices, key files and late commands

## The problem

The fault run judged a table whose rows were a few minutes old. It had no old blocks, so it made no key files, and its one additive
stage had a minimum and a maximum that every row held, so a removal could never be subtracted from a slice. Expiry, repeated changes, late
writes, large answers and restores were checked only by named cases. The list of promises was made again from the docs alone, by someone who
had written none of the product, and each got a client and a check.

## How each is decided from the record

| Promise | How |
|---|---|
| Slices, key lists, tops | A ledger of 40,000 rows over 13 months gets late rows, replaces that change a row's amount or its time, deletes and erased keys. Every answer lists each account's count and sum of marks, which name one state of that account. Rankings and extremes must be those of the same states |
| Expiry is never early | One client's accounts have rows of 405 to 500 days. It sets the retention to 400 days until they are gone, lengthens it, writes such rows again at once, and repeats the earlier change under its key. Expiry is then one more known step of those accounts |
| Changes apply once | Drops, deploys, tokens and changes of retention are repeated under their keys after later changes. The answers must agree, the new table must keep its row, and no call may run the earlier deploy |
| Nothing applies late | A write with a deadline of 200 ms is sent once. A row that is absent a second after that deadline must never appear |
| Honest refusals | Bursts of 300 calls with a deadline of 150 ms go to one node. Each refusal must have the documented form, and each answer must be exact |
| Large answers | An answer counts up from the time of its call over as many as four pieces, so a piece of another run would show |
| Erased results | After the `200`, neither the key nor the id may give the result |
| Purge | A random string is written, deleted and purged during the faults. It counts only if the nodes' files held it before, and none may hold it after |
| Restore | Backups are taken during the faults. A read of the restored cluster is judged as if it had lasted as long as the last backup. An update with a low version must be stale there |
| Updates and versions | Up to four updates, replaces and deletes race with a read for three rows, in a table with `version_by` and in one without. Some order that real time allows must give every count, every `row_missing` and every read. Changes are repeated under their keys, and versioned ones also without. The ledger gets updates of values or of times, so slices are judged after them |

Judging `tallybench`'s own `history` mix was the other way. Its oracle checks a sample of the answers, and the fault run is meant to share no
code with the product or the benchmark, so it stays as unjudged load (`--load`).

The checker reads every row of each window. That took almost three minutes for a run of four, so the reads are now judged in forked processes.

## Do the calls reach the new paths?

The run prints the metrics of slices, bands, key files and table copies. Pages, subtraction and abridged tops have no metric, so a scratch build
wrote out its probes. These are the counts of about the first 100 s.

| Probe | 6 nodes, `slice_rows=64` | 9 nodes through relays, `slice_rows=1024` |
|---|---|---|
| `slices.patched` | 139,046 | 76,484 |
| `slices.subtracted` | 12,536 | 10,246 |
| `slices.abridged` | 99,447 | 58,049 |
| `slices.band_read` | 2,511 | 22,691 |
| `slices.page_read` | 24,032 | 78,837 |
| `rows_key_page` | 448,592 | 237,242 |
| `answer_in_pieces` | 37 | 63 |

A host of the run leads about four partitions, too few for a table copy. So odd nodes have `table_copy_partitions=1`.

## Can it fail?

`TALLYHOST_PLANT_STALE_SLICE=1` makes the nodes of a `-DTH_PLANTED=ON` build use a kept slice without patching it.

| Checker | Caught it in |
|---|---|
| Simulator | 42 of seeds 1 to 60 |
| Differential test, 15 tables a seed | all of seeds 1 to 8: six by a wrong answer (189 of 9,747), two only by a node's own audit |
| Fault run, half a minute | 293 of 924 wide calls over the ledger, the first 13 s after the start. The nodes also counted 46 differences and 3 broken assertions |

The last two rows are from before the table copies came back. With them, the fault run caught 203 of 878, and differential seeds 2 and 3 both failed.

The planted simulator did not compile at dd4aff7 or after, and `tools/check-planted` hid the compiler's output. Once it did, it readily caught seven of its eight
bugs. `no_floor` passed about the first 650 seeds, though at dd4aff7 seeds 52, 129 and 180 catch it. Three named cases of `Deploying` still fail with it, so the random
faults reached less often a coordinator that missed a deploy. That [now has its own fault](simulation.md).

## Slow recoveries

A "recovery" lasts until every replica is in place, so after a `drain` it includes the whole drain, which makes one move at a time on busy nodes.
The report now says what the slowest one waited for.

Drains took up to 39 s. There was a second cause: on an overloaded machine, one follower copied the same group seven times in a row and lagged for 54 s.
The run's `scrub_interval` makes nodes cut their logs every 10 s, and it also purges, so the entries that follow a copy were gone before the copy was installed. The leader [now keeps them](erasure.md#a-copy-that-the-log-outran).

## The check on f719cdb

Two runs of ten minutes, side by side on a busy machine:

```sh
./dev faults --minutes 10 --seed 11
./dev faults --minutes 10 --seed 12 --nodes 9 --set relay_from_hosts=3 --set slice_rows=1024 --load 100
```

The first was clean. The second broke `not late` once in 289. A write with a deadline of 200 ms got `503`, a read that was sent 1.2 s later lacked
its row, and the next read, 44 s later, had it. The partition's followers were catching up, so its leader had probably taken the write in time and could
not commit it. That was so, and the [fence now waits](fence.md#writes-whose-deadline-has-passed) for such a write.

## The check on a8966a8

One change to the holding of retries came after f719cdb, so the check ran again, once:

```sh
./dev faults --minutes 4 --seed 13 --nodes 9 --set relay_from_hosts=3 --set slice_rows=1024
```

None of the 28 checks broke during 36 faults, with 51,032 checks of P1, 44,778 of P2, 52,747 of P3, 48,596 of P4 and 173 of `not late`. The run barely reached the changed code, and
it came before the fix of the failure above.

## The failing run again, after the fixes of the fence and of copies

The second run of f719cdb was repeated once with the same command, on 20 cores that other work kept at a load of 55 to 78. It was run by the author of the fixes.

`not late` held in 383 checks. Of 331 times that a follower fetched a group, 328 took one copy and 3 took two. Six of seven purges ended, in 6 to 17 s. The other failed
after 88 s, in which replicas were moving and then a node was killed.

`detour` broke in 39 of 2,408 checks, all of them calls during one long cut. Those that were looked at were refused as `overloaded` or ran out of time. In the seconds before
the cut, a write already took 130 to 200 ms, and about a third of the calls through every node did not get `200`. A later look at the record, by someone else, shows that the cause was overload and not the cut:

| Time | Calls that failed through the link's ends | Through other nodes | Median write | Median `401`, which needs no other node |
|---|---|---|---|---|
| The 10 s before the cut | 25% | 27% | 180 ms | 87 ms |
| During it | 40% | 39% | 184 ms | 120 ms |
| During a cut of the same kind, 96 s later | 0 of 791 | 2 of 2,871 | 37 ms | 33 ms |

All 39 were calls over every partition, and 105 of their 117 attempts were refused as `overloaded`. Every write, read and change through the two ends was served. A backup and a deploy
ran meanwhile. The record cannot tell whether they, other work on the machine, or the cost of the detour raised the share from 27% to 39%. The check stays as it is.

## Updates, and bursts that no longer overloaded

Answers in a real record were spoiled one at a time, 20 of each kind. The check caught every lost column, every lowered version and every repeat with other counts, and 19 of the
counts that were changed from `stale` to `updated`. The other one raced with a higher replace of the same row, so either count was right.

Two trial runs of a minute (seeds 21 and 22) were clean, but judged no refusal as `overloaded`: in the second, a node answered all 301 calls of each burst within 150 ms. Bursts of dear calls
were added beside the cheap ones, and a third trial (seed 23) was clean with 299 refusals.

## The check on ffca13c

The two commands of f719cdb ran once each, with the added clients, side by side on 20 cores at a load of about 50. Nothing broke. The benchmark's own sample of answers had none wrong either.

| Faults | Seed 11, 6 nodes | Seed 12, 9 nodes |
|---|---|---|
| Kills and stops; of all nodes; reboots of one | 19; 2; 2 | 11; 2; 2 |
| Pauses, also of leaders that are deposed meanwhile | 18 | 18 |
| Cuts, splits and ambushes | 22 | 32 |
| Old disks; empty disks; flipped bits | 9; 1; 2 | 9; 2; 2 |
| Nodes added and drained | 4 | 4 |

| Promise | Checks, seed 11 | Seed 12 | Promise | Checks, seed 11 | Seed 12 |
|---|---|---|---|---|---|
| `P1` | 111,045 | 116,738 | `not late` | 555 | 397 |
| `P2` | 94,367 | 101,743 | `erased` | 1,171 | 1,330 |
| `P2 order` | 93,923 | 101,263 | `purge` | 11 | 4 |
| `P3` | 108,463 | 116,045 | `overload` | 4,677 | 3,991 |
| `P3 reuse` | 6,923 | 7,249 | `write once` | 46,044 | 48,394 |
| `P3 expiry` | 8,892 | 10,186 | `updates` | 8,454 | 8,691 |
| `P4` | 102,396 | 110,086 | `versions` | 8,724 | 9,043 |
| `P4 receipt` | 48,360 | 52,485 | `update once` | 1,194 | 1,258 |
| `top-K` | 66,966 | 71,319 | `artifact` | 88,820 | 94,180 |
| `slices` | 14,772 | 16,245 | `deploy` | 74,401 | 79,046 |
| `key lists` | 5,118 | 5,224 | `columns` | 5,874 | 7,879 |
| `large answer` | 294 | 316 | `revoked` | 5,144 | 9,999 |
| `expiry` | 3,537 | 4,937 | `detour` | 3,440 | 3,784 |
| `restore` | 517 | 553 | `errors` | 288,683 | 311,612 |
| `audits` | 2,743 | 2,787 | `progress` | 60 | 61 |
| `change once` | 1,148 | 1,193 | | | |

Dry runs before a change of leader, the new making of slices and the holding of early retries have no check of their own, as they must change no answer. The runs had 669 and 684 hand-overs of leaders, and
144,610 and 355,333 orders from slices. The run does not judge how long a retry is held, goodput under overload, updates in CSV or through `load`, `updated_bytes`, or a change of `version_by` on a live table.

## The checks after the last fixes of consensus

A review of 07237c2 found that [an old disk could lose a write](old-disks.md) that a leader had committed with a new third voter alone. A test of the core showed it. No fault run had, and
none aims at that moment, so the runs below show only that the fixes broke nothing else.

| Commit | Runs | Faults | Outcome |
|---|---|---|---|
| 07237c2 | The same two, stopped after 5 to 6 minutes for the next fix | 88 | Neither has last reads, which `progress` reports. Seed 12 broke nothing else. Seed 11 showed 168 breaks of `P2` and 169 of `P4`, also counted under `slices` and `key lists` |
| 938792d | The same two, for ten minutes | 160 | Nothing broke |
| a7161dc | The same two for four minutes, and seed 21 on 6 nodes for a minute and a half | 94 | Nothing broke |

The breaks on 07237c2 came from stopping the run. A shorter retention had been acknowledged, and its client never recorded that the rows were gone, so the checker still expected them. With that one event
added to the record, there were none. Each finished run had kills, pauses, cuts, a flipped bit, and restarts on old and empty disks.

| Promise | Checks on 938792d | On a7161dc | Promise | Checks on 938792d | On a7161dc |
|---|---|---|---|---|---|
| `P1` | 241,290 | 126,916 | `not late` | 982 | 511 |
| `P2` | 202,199 | 107,773 | `erased` | 2,479 | 1,325 |
| `P2 order` | 201,275 | 106,405 | `purge` | 20 | 13 |
| `P3` | 229,580 | 125,510 | `overload` | 9,306 | 3,086 |
| `P3 reuse` | 14,743 | 8,149 | `write once` | 99,937 | 51,765 |
| `P3 expiry` | 19,445 | 4,720 | `updates` | 17,635 | 9,280 |
| `P4` | 218,985 | 116,694 | `versions` | 17,388 | 9,440 |
| `P4 receipt` | 105,435 | 54,850 | `update once` | 2,499 | 1,297 |
| `top-K` | 141,424 | 75,131 | `artifact` | 187,562 | 98,436 |
| `slices` | 31,632 | 16,762 | `deploy` | 156,988 | 82,809 |
| `key lists` | 10,721 | 5,594 | `columns` | 14,111 | 5,303 |
| `large answer` | 622 | 343 | `revoked` | 16,400 | 8,688 |
| `expiry` | 10,879 | 5,995 | `detour` | 7,740 | 1,720 |
| `restore` | 1,070 | 1,587 | `errors` | 616,249 | 320,578 |
| `audits` | 5,787 | 2,975 | `progress` | 121 | 85 |
| `change once` | 2,507 | 1,329 | | | |
