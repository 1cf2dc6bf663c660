# The promises on the design of 0.7.0

A tester, a model that wrote none of the product, ported its checker to `row` and `key` and extended it to each new feature. The checker runs every node as a process, records what clients send and get under faults,
and judges the record by a model. "Held" means only that these checks saw no violation. All ran on four cores of a machine whose load was 60 to 150 on 32, so they say nothing of speed, and few calls overlapped.

**No record lost a confirmed row or had a wrong answer.** Directed checks found two wrong answers and a false report of the archive, which are fixed. A reading of the code then found [two more that all these checks had missed](#what-it-missed).
[A second](#the-second-check), [a third](#the-third-check) and [a fourth check](#the-fourth-check) cover the later changes. The fourth has the latest verdicts, and explains what the third left open.

## Records

| Commit | Aimed at | Answers | Flags |
|---|---|---|---|
| 52e0f95b | All kinds of fault, sources, versioned deletes; a backup and the archive restored | 7,628 | 2 of a grown copy |
| bae39aa0 | The same, with the archive restored to three times and to its end | 6,951 | 2 of a grown copy |
| bae39aa0 | Losses of power | 3,769 | 2 of a grown copy |
| bd64bb5b | Gateways, relays, moved folders, exports | 4,386 | 2 of a grown copy |
| af6b7a9a | An encrypted archive in a MinIO that dies and hangs | 4,072 | 8 of a grown copy |
| 40ecbc5e | Declared rankings of flat data, through relays | 1,692 | 614 of the checker's own |
| 9e6e368a | Rankings, windows, indexes | 1,570 | |
| 9e6e368a | **50 nodes and 1,200 partitions**, without faults of links | 1,766 | |
| 09044996 | Reference tables | 1,278 | |
| 4f53f9ce | The new result store, on three gateways | 12,453 | |
| The tree, just before a5ae8039 | Derived files that are stale, cut, gone or another's; moves and deploys | 3,588 | |
| the same | Larger blocks and slices | 4,030 | |
| the same | Default limits and 1.5 M rows | 2,084 | |
| 7f30a4c7 | **50 nodes and 1,200 partitions** on the tree, without faults of links | 1,548 | |
| 0d09ed7f | All clients, with faults of derived files and promotions | 3,100 | 2 for E2, 3 of a grown copy |
| 927e5f76 | The same seed, after two fixes | 3,708 | the same |

They hold 2.6 M checks. The answers counted above are those about the ledger; 26,084 more, about a table of every type, were compared with an exact model between bursts of writes. 1,668 overlapped too many writes to be judged.
The faults included 78 kills, 41 pauses, 46 isolations, 35 reboots, 16 empty and 14 old disks, 65 losses of unsynced bytes, and 27 attacks on the derived files of one node or of all.
The trap for a change of members sprang 9 times in 10 tries. In the six records on the tree, slices served 201,000 orders, and nodes read 25,800 slice files.

## Flags and finds

| What | Explained by | Outcome |
|---|---|---|
| **Wrong answer:** the sign of a NaN depended on earlier rows | [203 equal rows](row-barrier.md#tried-from-outside) | Fixed in 740743ce |
| **Wrong answer and loss:** a copy of a folder carried the operator's word, and later served without an acknowledged row | A script, whose control copies before the word | Fixed in 1db92b5b |
| After the archive's folder went back to a snapshot, `archive start` called it whole, and its end could not be restored | The directed check, before and after | Known already; fixed in 6cd68dc5 |
| Once a grown copy of a file is loaded, the source gets a new name. An edit or a deletion by the old name is refused. After a deletion by the new name, a new file under the old one needs `--if-changed` | Two scripts without faults | Open. Nothing is stored or lost, and each message says what to do |
| E2: two calls with a deadline of 800 ms got their `503` after 2.6 s, and in the last record after 1.8 s, while syncs were held just after a reboot | A debugger showed the loop in a sync of boot memory, which the checker slows like a disk. That froze 3 of 6 nodes, and none of 42 once it spared that memory | The checker's fault, as long as boot memory is in memory |
| S4: `bytes` of `Server-Timing` was 20,508 under a `call_bytes` of 20,000 | A tally grown in steps was answered with 19,520 bytes of keys and values, and refused at the next step. `bytes` also counts about 930 of orders and envelopes | The cap holds; the check measures more than it bounds |
| 614 refusals with `400` | Each says that the checker sent a time as a number | The checker was mended |
| The flags of 0.6.0 for B2 | One backup went into two clusters. Old keys ran again after 189 s with a `result_retention` of 60 s, and never with the default | As documented |

## What it missed

Another model read the code at the end, and proved two wrong answers by tests. Only the last record above ran after their fixes, 638b177c and 927e5f76.

- A `TallyVia` could read its labels from an older moment than its tally. The checker changes labels only between bursts, and never asks while a label and then its row are written.
- A crash between writing a joined key file and removing its sources could bring deleted rows back in calls by key or index. The checker does put old derived files back, but no record showed it.

## Reproductions of earlier faults

At 52e0f95b, 205 of 213 were right. Three of the others are known issues: a reboot beside a dead node, a proxy that decodes a path, and a keyed write that needs another partition. Two cannot be set up, since they need old programs or their messages.
Three were right once ported: two used removed marks or two `Rows`, and the third is the stale leader's. Of the first two, the burst of large tallies missed 53 of 60 deadlines as a plain `partition` at a load of about 150, and none as `row` at about 70.
At 7f30a4c7, the 48 that concern answers, calls, storage, load and erasure ran again, and 45 were right. One is a known issue and one lacked the benchmark's program. The burst of writes, which wants three idle cores, failed in its set-up for a reason that was not kept, and was right in the run that was meant to show it.

The reproduction of a stale leader's partial had stopped working because a replica in doubt now asks its peers twice. Its successor lets the copy hear them in turns that end with the voter who elects it.
A first version passed even with the check of generations taken out: a call over all partitions waits for some that no witness can confirm, and by then the stale leader knows better.
It now asks only for partitions that both copies have led and for untouched ones, and keeps all other replicas' news from the stale leader.

| Program | Answers that lack acknowledged rows, of 60 |
|---|---|
| b4b186c | 41 |
| 6cd68dc5 without generations in its testimony | 42 |
| 9e6e368a, 7f30a4c7 and 0d09ed7f | 0 |

## New promises

| Id | Promise | Verdict | Checks in records | Directed |
|---|---|---|---|---|
| G1 | Nothing passes from one row or key to the next | broken at 52e0f95b, held since 740743ce | 0 | 840 |
| G2 | `key` gets all rows of its key, for every type of key | held | 0 | 48 |
| K11 | A declared ranking is exact | held | 3982 | 0 |
| K12 | A call's windows share one snapshot of each partition | held | 1264 | 0 |
| K13 | Stored slices outlive no deploy that changes what `row` adds | held | 0 | 74 |
| W12 | After a versioned delete, only a greater version makes the row again | held | 30140 | 51 |
| I1 | A file that grows is stored once, however its loads die, pause and race | held, but for I6 | 2250 | 8 |
| I2 | Deleted rows stay so when their file is loaded again | held | 87 | 2 |
| I3 | A copy, a rotation and an edit do what the options say | held, but for I6 | 447 | 4 |
| I4 | Deleting a source leaves none of its rows | held, but for I6 | 40 | 2 |
| I5 | A load goes on from its restored position | held | 13 | 0 |
| I6 | A file can be corrected or deleted by its name after a grown copy was loaded | **broken**: refused, and nothing is stored | 8 | 0 |
| B5 | A backup or a restored time is one consistent cut | held | 262 | 0 |
| B6 | An archive restores to the state of any time that it lists | broken at bae39aa0, held since 6cd68dc5 | 2762 | 10 |
| B7 | The archive catches up by itself, and `status` names its lag | held | 7 | 15 |
| R5 | A purge reaches the archive | held | 11 | 5 |
| D6 | An only disk that may be an old copy serves nothing without the word or `standalone` | broken at bae39aa0, held since 1db92b5b | 0 | 206 |
| D7 | A folder runs elsewhere only once it is adopted | held | 0 | 7 |
| D8 | A rescue loses only what the lost disks alone had just acknowledged | held | 0 | 3437 |
| Q1 | An export has every earlier row once | held | 180 | 0 |
| Q2 | An unfinished export does not look whole | held | 31 | 0 |
| Q3 | An export loads back equal, and its condition selects what DuckDB's does | held | 0 | 189 |
| J1 | A followed PostgreSQL table or folder ends equal to its source | held | 0 | 4 |

## Earlier promises

The ids are those of [the check of 0.3.0](promise-check-0.3.md). One without checks of its own is judged by D1, F1 and K1 under its faults.

| Id | Verdict | Checks in records | Directed |
|---|---|---|---|
| D1 | held | 58642 | 0 |
| D2 | held | 0 | 0 |
| D3 | held | 0 | 9 |
| D4 | held | 0 | 0 |
| D5 | held | 0 | 0 |
| F1 | held | 62945 | 0 |
| F2 | held | 87297 | 0 |
| F3 | held | 127116 | 0 |
| F4 | held | 36861 | 0 |
| O1 | held | 13904 | 0 |
| O2 | held | 38418 | 0 |
| O3 | held | 1171 | 120 |
| O4 | held | 4113 | 0 |
| O5 | held | 0 | 183 |
| K1 | held | 62945 | 0 |
| K2 | held | 655169 | 0 |
| K3 | held | 81637 | 0 |
| K4 | held | 38877 | 0 |
| K5 | held here; see what it missed | 58912 | 0 |
| K6 | held | 26084 | 276 |
| K7 | held | 39309 | 0 |
| K8 | held here; see what it missed | 9142 | 0 |
| K9 | the marks have no effect now | 16 | 25 |
| K10 | held | 82 | 0 |
| S1 | held | 0 | 60 |
| S2 | only by the storm of M3 | 0 | 0 |
| S3 | held | 38877 | 225 |
| S4 | held; see the flags | 0 | 284 |
| S5 | not checked | 0 | 0 |
| W1 | held | 90304 | 0 |
| W2 | held | 71425 | 0 |
| W3 | held | 1076 | 0 |
| W4 | held | 154536 | 0 |
| W5 | held | 1778 | 0 |
| W6 | held | 111199 | 0 |
| W7 | held | 41726 | 0 |
| W8 | held | 597 | 0 |
| W9 | held here; see what it missed | 84408 | 0 |
| W10 | held | 4095 | 0 |
| W11 | held | 0 | 180006 |
| T1 | held | 223 | 0 |
| T2 | held | 599 | 0 |
| C1 | held | 38802 | 0 |
| C2 | held | 2743 | 0 |
| C3 | held | 84 | 0 |
| C4 | held | 597 | 0 |
| C5 | held | 1620 | 0 |
| C6 | held | 0 | 29 |
| X1 | held | 11397 | 0 |
| X2 | not checked | 0 | 0 |
| X3 | held | 1468 | 0 |
| X4 | held | 0 | 132 |
| X5 | held | 0 | 58 |
| X6 | held | 0 | 8 |
| R1 | held | 14980 | 0 |
| R2 | held | 31 | 18 |
| R3 | held | 0 | 5 |
| R4 | held | 38 | 0 |
| B1 | held | 1141 | 0 |
| B2 | held | 2075 | 27 |
| B3 | held | 15 | 1 |
| B4 | held | 15 | 200 |
| E1 | held | 351929 | 4298 |
| E2 | held; see the flags | 97779 | 30 |
| V1 | held, but for a known issue | 384 | 9 |
| V2 | held, but for a known issue | 6 | 0 |
| V3 | held | 3 | 0 |
| V4 | held | 22 | 1 |
| V5 | held | 661 | 0 |
| V6 | held | 4 | 0 |
| V7 | held | 0 | 48 |
| V8 | only by reproductions | 0 | 0 |
| V9 | held | 0 | 2632 |
| M1 | held | 16 | 0 |
| M2 | held | 0 | 0 |
| M3 | held | 0 | 39 |
| P1 | held | 65237 | 60 |

Each directed check ran once its feature had landed, between bae39aa0 and fe07d3dc, and only G1, G2 and S1 ran again at 0d09ed7f. V9 is an upgrade and a restore from b837c4a.
One more record, at 0c33882f, came after the last fixes. Its 178,272 checks raised three flags: the known refusal after a grown copy, the next load of that file, which was refused too, and the 11 rows that this load did not store.
One `./dev faults` with eight nodes on four starved cores broke the promise of detours in 20 of 688 checks. Calls timed out at every node in that run, and [as many fail there without any cut](failover-at-peak.md#the-fault-runs-detours). Not tried: Kafka, a follower across a restore, exports to S3, and records with TLS or full disks.

## The second check

After all the above, the read path of the tree, elections and placement changed, and SQL and upgrades node by node came. So the check ran again, on nine cores of a machine whose load was 100 to 285 on 32.
**No record lost a confirmed row or had a wrong answer.** A reading of the changes found one wrong answer that no record showed. It is fixed.

| Commit | Aimed at | Answers | Orders that slices served | Flags |
|---|---|---|---|---|
| c7d5c1d2 | Light faults; a backup and two times of the archive restored | 2,348 | 13,082 | |
| c7d5c1d2 | Changes of members; old, moved and empty disks; four restores | 8,822 | 40,918 | |
| 1eeff141 | Spoilt derived files, with larger slices | 5,062 | 26,947 | |
| 52473ab4 | The same, with rankings that follow their windows | 5,560 | 20,854 | |
| eeb8c949 | Sheets and step sums; the ledger's writers were off by a slip | 13,745 | 56,439 | |
| c931783d | Sheets and SQL | 10,145 | 38,584 | 406 of the checker's own |
| f2eb26b5 | A backup and an archive of 12 partitions restored into 31 | 1,970 | 4,553 | 4 for E2, 1 of the checker's own |
| f2eb26b5 | **50 nodes and 1,200 partitions**, without faults of links | 1,719 | 90,422 | 1 for E2 |
| cab25342 | The new failover, with changes of members, cut links and relays | 10,759 | 96,647 | |
| d6fc894f | An upgrade node by node under faults, and its finish | 11,596 | 97,056 | |
| a1010fd5 | **50 nodes and 1,200 partitions** with the new failover, without faults of links | 3,003 | 187,854 | |
| c45eb481 | Losses of power; a backup and the archive restored | 7,106 | 54,252 | |
| d69ee7a8 | All clients, changes of members, old and empty disks, relays; a backup and the archive restored | 12,200 | 143,729 | |
| the same | Larger slices, SQL and spoilt derived files | 12,166 | 108,489 | |
| **0b42cb00, the last** | The seed of the first of these, after a fix of open files | 13,832 | 202,183 | |

They hold 3.7 M checks, and 3,173 answers overlapped too many writes to be judged. The faults included 95 kills, 58 pauses, 55 isolations, 21 empty and 10 old disks,
29 losses of unsynced bytes, and 35 attacks on derived files. The trap for a change of members sprang 16 times in 18 tries.
The checker caught 2,673 of 2,708 lies that were put into its records, and all of them in the last three. In the one record where the misses were examined, each had changed nothing or hit an answer that is not judged.

### Finds and flags

| What | Explained by | Outcome |
|---|---|---|
| **Wrong answer:** a ranking that follows its windows, with a filter on an indexed column, lost a key after one of its rows was deleted | A script, whose control has no index. Kept sums came back as one row each | Came in 53494335, fixed in e34179b5 |
| After a storm of new filters, a call that took 0.3 s waited 48 s and more | The reproduction `slice_backlog` | Failed at c7d5c1d2; 0.4 s at eeb8c949 and c45eb481 |
| SQL refused `HAVING` on a grouped date | Odd queries beside DuckDB | Fixed in 7f9cb2f5 |
| A filter's string could get its code after it had been looked up | Only by reading | Fixed in c557541f |
| E2: one `504` came 1.3 s late among 50 nodes | No client got any answer from any node in those 1.28 s | Probably the checker's own stall; not proved |
| E2: four answers came 0.7 to 0.9 s late while those 50 nodes started on the same cores | The whole record stalled too, and the node's loop ran 654 ms late | Probably starvation; not proved |
| 406 answers to SQL about the table of every type | The checker had not unwrapped `rows` | Mended; those answers were not judged |
| B2: a write after the cut ran again, and its `409` counted other rows | It counts one partition's rows, and the partitions were others | The check was wrong |
| The archive announced two gaps, with a `scrub_interval` of 10 s and old disks | Not explained | The times that it listed restored rightly |

### Verdicts

| Id | Promise | Verdict | Checks | At the last commit |
|---|---|---|---|---|
| K14 | A tally by labels sees every label that was confirmed before its rows | held | 13,294 | 1,381 |
| Y1 | A SQL answer is exact and fresh | held | 17,179 | 3,120 |
| Y2 | A query that is repeated under its key gives the first answer | held | 1,448 | 245 |
| B8 | A restore into another count of partitions keeps rows, versions and positions | held at f2eb26b5 | 84 | 0 |
| V10 | The other promises hold during an upgrade node by node | held at d6fc894f | one record | 0 |
| E2 | An answer comes by its deadline | held at the last commit; see the flags | 159,229 | 27,366 |

These held too, at the last commit and in the records before it: B1, B2, B3, B4, B6, B7, C1, C2, C3, C4, C5, D1, E1, F1, F2, F3, F4, I1, I2, I3, I4, I5, K1, K2, K3, K4, K5, K6, K7, K8, K9, K10, K11, K12, M1, O1, O2, O3, O4, P1, Q1, R1, R2, R4, S3, T1, T2, V1, V2, V4, V5, W1, W2, W3, W4, W5, W6, W7, W8, W9, W10, W12, X1, X3.
Q2 held in an earlier record, and had no check in the last. K11 was broken between 53494335 and e34179b5, as above.

I6 is now mostly met: the original's rows can be deleted by its name, and what remains is a [known issue](../docs/known-issues.md). The project's test shows that, and no record does.
The gap in K5 and K8 that the first check missed is now K14, which `./dev faults` also checks as [`labels`](../docs/guarantees.md).

Of the 213 reproductions of earlier faults, 204 were right at c7d5c1d2. Three are the known issues and two need old programs, as before. One uses removed marks and two `Rows`, and one is the backlog above.
The burst of writes, which wants three idle cores, failed at a load above 100, and that is not explained. The stale leader's could not be set up, since its successor was lost.

Every change to an existing test since 365c0680 was read. One had dropped the check of a refusal's cause, which 2b48c1d5 restored. One had waived a bound on a top's counts after a spill; this check let that pass, and 0b42cb00 bounds them again.
`INT64_MIN` is no longer subtracted, by design. The others are as strict as before.

The records missed that removed blocks stayed open and kept their room, since none had a full disk. The project's own tests found it. One change came after the last record, 01a000db, which admits orders; it was only read.

**Not checked again:** the directed checks, and so each promise above that rests on them alone; `follow`, S3, TLS and full disks; going back from an upgrade; links that fail among 50 nodes.

## The third check

Then the adding up of tops, the edges, tuple keys, admission, balance and the result store changed. The tester, again a model that wrote none of it, ran on eleven shared cores of a machine whose load was 45 to 440 on 32.
The checker now also follows a PostgreSQL table, keeps its archive in a MinIO that dies and hangs, and fills disks.

| Commit | Aimed at | Answers | Orders that slices served | Flags |
|---|---|---|---|---|
| bf2fd4cd | An archive in S3, restored to three times; `follow`; old and moved disks | 6,295 | 73,515 | |
| bf2fd4cd | Nine full disks; `follow`, purges and a restored backup | 6,779 | 126,242 | |
| 98631a25 | All clients, relays, S3 and `follow` | 5,584 | 43,121 | |
| 98631a25 | Larger slices and spoilt derived files | 7,103 | 42,171 | |
| 98631a25 | A table too large for the row cache, with indexes, windows and distinct rows | 2,766 | 12,983 | |
| ec31a90b | **50 nodes and 1,200 partitions**, without faults of links | 3,935 | 967,333 | |
| 829ce17c | **50 nodes and 1,200 partitions**, without faults of links | 4,013 | 457,665 | |
| the same | All clients, changes of members, old and empty disks, relays, S3 and `follow`; a backup and the archive restored | 6,851 | 46,839 | |
| the same | Larger slices and spoilt derived files | 8,206 | 54,185 | |
| the same | Gateways, storms and four full disks | 10,950 | 76,152 | |
| the same | Three nodes on one core, beside 150 busy loops | 920 | 8,263 | |

**No record lost a confirmed row or had a wrong answer.** The five at 829ce17c hold 1.3 M checks, and 1,048 answers overlapped too many writes to be judged. The checker caught 918 of the 923 lies that were put into them; the other five were not examined.

The risk service was also asked 61,000 questions about data that nobody had tuned it on, 6,014 of them at 829ce17c, and every answer equalled a model's. That data had ties, negative and cancelling sums, extreme values, keys whose hashes collide,
and winners that lead in no block. Leaders' rows were deleted between questions, and stores were too small for their families. The metrics show that slices served, but not which shortcut did.

**All three checks missed one wrong answer.** A ranking whose window filters an indexed column counted rows twice. The differential test found it once it drew such windows, and 0d8bc18a fixed it. The checker's windows had only been of time, and now are of indexed columns too.

### Verdicts

These held at 829ce17c: B1, B2, B3, B4, B6, B7, C1, C2, C3, C4, C5, D1, E1, E2, F1, F2, F3, F4, I1, I2, I3, I4, I5, J1, K1, K2, K3, K4, K5, K6, K7, K8, K10, K11, K12, K14, M1, O1, O2, O3, O4, P1, Q1, R1, R2, R4, S2, S3, T1, T2, V1, V5, V8, W1 to W10, W12, X1, X3, Y1 and Y2.
So did the new J2: a followed key shows only its source's states, in their order. D2, D3 and D5 are judged by D1 under their faults, though no record dropped unsynced bytes. The directed checks of C6, M3, O5, R3, V4, V7, W11 and X4 to X6 held too.

| Directed flag | Outcome |
|---|---|
| K9: `status` names no wrongly marked stage | The marks have no effect now, and the answers were right |
| S4: in 4 of 50 tries, a sum over 60 partitions moved a little over the check's 8,000 bytes, where 6,000 are usual. One call moved 21,838 under a `call_bytes` of 20,000 | **Not explained.** The bytes do not grow with the rows, and count orders too. Probably a starved host's order was sent again. One run of bf2fd4cd beside it had no such flag in 25 tries |

Of the 213 reproductions of earlier faults, 203 were right at 132aa20c. Three are the known issues, two need old programs, one uses two `Rows`, and one is the stale leader's. Three failed on cores that were heavily shared:

| Reproduction | Failed with | Compared afterwards |
|---|---|---|
| A burst of large tallies | 18 of 60 answered | In turn: 60 and 60 at bf2fd4cd, and 60 and 36 at 132aa20c |
| A backlog of slices | A new threshold took 16.6 s, where 15 are allowed | Side by side: 2.4 s at bf2fd4cd, and 5.9 s at c00a00c4. So it may have become slower |
| A burst of writes | No call answered a minute later | Not compared. It wants three idle cores, and is still not explained |

Most changes of the code were read, and that found no fault. The changes to existing tests that were read are as strict as before. Three small changes came after 829ce17c. They were read, and two short records of five nodes with purges, at ca964329 and bf69e82f, had no flag in 6,312 answers.

**Not checked again:** losses of power, flipped bits, TLS in a record, Kafka, upgrades, another count of partitions, links that fail among 50 nodes, and the row barrier with keys of two parts.

### Late answers

The checker now also takes each answer's time from the kernel's socket, and how long the node's loop waited for a core. Among 50 nodes it saw 14,963 answers up to 0.2 s late, but by the kernel none was over 0.08 s late.
Beside the busy loops it saw 15 over 0.2 s late, and the kernel two, at most 0.27 s, while a node's loop waited up to 1.4 s during one request.
So most lateness is the checker's own, and a starved node adds some. No answer was as late as the five of the second check, whose records were not kept, so their cause is likely and not proved.

### The stale leader

Its reproduction is now [a test](../tests/calls/test_outdated_leader.py). It failed in 4 runs of 4 on b4b186c and on bf2fd4cd without generations in its testimony, and passes with them.
Its first forms passed on a faulty program, each for one of these reasons.

- A leader that sees its connections close steps down at once, so the proxy hides that.
- If the voter wins in place of the clone, it testifies to the later term. So the next in line is the witness, and the voter waits long for its turn.
- b4b186c asks its peers only once, so the witness must be cut off before the voter answers.

On a slow machine the witness hears of the election, and the test then passes without having tried the case. The simulator's test does not depend on that.

### The gaps of the archive

Each case ran once with a `scrub_interval` of 10 s and once with an hour, on three nodes under writes.

| Fault | 10 s | 1 h |
|---|---|---|
| Each node in turn on a disk that is 12 s old; no majority for 25 s; four purges | no gap | no gap |
| The archive's folder away for 25 s | **a gap, announced** | no gap |

A node gives up a segment of its log one `scrub_interval` after closing it, whatever the archive still lacks. So with 10 s, whatever holds the archive back for 10 to 20 s while writes go on makes a gap, and old disks alone do not.
The manual named only `log_keep_bytes`, and now names both. The logs of the second check were not kept, so what held its archive back is not known.

## The fourth check

The tester, again a model that wrote none of the product, had nine shared cores of a machine whose load was 100 to 240 on 32. It began with what the third check had left open, at 87a2ec45.
The barrier [held for keys of two parts](row-barrier.md#keys-of-two-parts).

### The bytes of a call

The guess that starved hosts get their orders again was wrong: beside 12 busy loops, 60 of 60 calls moved exactly the bytes of a calm one. The cause is the check's own kills.
A host that stands in for another leader gets a separate order for those partitions, and each reply has its own exact sum of floats, which the check's values spread over all exponents.

| Five nodes and 60 partitions | Bytes when calm | After one kill and restart | After four in a row |
|---|---|---|---|
| That sum over 1,560 rows | 3,984 | 5,969-6,187 | 9,913-9,925 |
| Over 101,560 rows | 4,020 | 6,252-6,470 | 10,716-10,728 |
| A tally under a `call_bytes` of 20,000 | 16,528 | 16,836 | 17,510-17,534, and once 18,130 on the way |

So no rows move, and the check's bound of 8,000 was wrong for a cluster after kills. Without floats, kills raise 1,091 bytes to at most 3,364, and at 0.6.0 1,036 to 2,134.
Such envelopes, which the cap does not count, are large enough to account for the one call of 21,838 bytes; that call itself was not repeated.

### Three reproductions that had failed on crowded cores

**The burst of large tallies** asks a `partition` with the mark `additive`, which 0.6.0 served from slices and which now scans. That is the price of ignoring the marks, and `row` more than repays it. Each ran twice, in turn.

| Program | Stage | CPU for 60 calls, s | Answered within 20 s |
|---|---|---|---|
| 0.6.0 | marked | 14.9, 13.4 | 60, 60 |
| 0.6.0 | without the mark | 37.0, 44.5 | 33, 27 |
| 87a2ec45 | marked | 44.2, 41.3 | 47, 46 |
| 87a2ec45 | as `row` | 9.5, 9.5 | 60, 60 |

**The burst of writes** sets its rate by what its three cores can do at first. Alone on them, 87a2ec45 stored every write and answered every call from 10 s after the burst.
When six busy loops joined after the rate was set, both programs failed as the third check had: 1 and then 0 of 20 calls now, and 0 and 0 at 0.6.0. So crowded cores suffice to cause it.
Side by side at 100 writes and one call a second over 1,200 partitions, the nodes take 6.2 to 6.9 ms of CPU a write, against 5.6 to 6.3 at 0.6.0.

**The backlog of slices** had become slower, though it fails only on crowded cores. After the storm, a new threshold took 0.21 to 0.38 s against 0.10 to 0.14 s at 0.6.0, side by side.
For 15 s the node also spent a third of its core on further slices, where 0.6.0 was idle. The script as it is gave 0.5 and 3.7 s against 0.1 s, and beside two busy loops 11.1 s against 2.2 s. It allows 15 s.

### New designs

| Design | Tried by | Outcome |
|---|---|---|
| A cut load's notes last | Loads and a folder's follower are killed, and keys erased. Then a node is emptied, all restart, and a backup is restored. Three minutes later, with a `result_retention` of 1 s, the file, a grown one or a copy is loaded | Right in 14 of 14 cases at ee8d0000. At 87a2ec45, erased rows came back in 12 |
| A pass of the scrub lists its blocks | A partition of 3,000 blocks whose oldest 1,500 keep changing, and eight deleted secrets | All left the disk within two intervals. At 87a2ec45, six stayed for all eight intervals |
| A grown file is read from its end | 7,000 loads of files that grow, are cut and are edited at random, beside 87a2ec45 | Equal rows, counts and refusals. Only the note on title lines is missing when nothing is new |
| | 2 M rows and one more line | 0.10 s of CPU against 0.9. A file with a key is still parsed and sent whole |
| Lexicons, ladders, cells of flat tops, forecasts by window | 53,756 questions of the risk service about odd data, now also with string keys whose hashes collide, and with a node down | Every answer equalled a model's. One more call, over colliding keys, was refused for its CPU |
| | 12,021 questions about nullable strings with up to 150,000 values, and 2,847 in which 14 forms of `row` ran beside `partition` | All equal, but **one call of a top by a pair crashed every node** at 9441fff1. Fixed in 937020ff |

The third check could not tell which shortcut had served a call. A preloaded library now reads the nodes' probes.

At 0edbc381, 206 of the 213 reproductions were right, with the three above on cores apart from the others. Three are the known issues, two need old programs, and one is the stale leader's, which is a test now.
The last has 18 uses of the SDK. Two take two `Rows`, and four draw the warning about marks, as they do at 87a2ec45; those four give the right answers.

Every change to an existing test since 87a2ec45 that removes or alters a line was read. One bounds less than before, as its design does: the store's test limits proven leaves to a sixth, where it limited all leaves to a third.
Three that ran through relays by default now set `relay_from_hosts` to its old 48, so they no longer cover the default.

### The last records

All ran at 28574ebb, the last change of code, on 16 cores that they shared with each other and with compilers.

| Aimed at | Answers | Orders that slices served | Flags |
|---|---|---|---|
| **50 nodes and 1,200 partitions**, with relays from 9 hosts | 3,696 | 265,655 | |
| **53 nodes and 1,200 partitions**, with relays from 48 | 2,516 | 294,642 | |
| **53 nodes and 1,200 partitions**, with the default of direct orders | 2,646 | 180,198 | |
| All clients, cut links, old and empty disks, S3 and `follow`; a backup and the archive restored | 7,886 | 46,508 | 1 for V1 |
| Larger slices and spoilt derived files | 6,575 | 30,848 | |
| Losses of power, and a restored backup | 4,915 | 30,448 | |
| Changes of members, flipped bits, and little memory for the tails of copies | 6,291 | 58,318 | |
| Gateways, storms and full disks | 14,225 | 80,304 | |
| TLS, flat data and nodes of four cores | 6,636 | 51,988 | |

**No record lost a confirmed row or had a wrong answer.** They hold 2.7 M checks, and 2,166 answers overlapped too many writes to be judged. The checker caught 1,701 of the 1,708 lies that were put into them; the other seven were not examined.
The faults included 39 kills, 28 pauses, 22 reboots, 10 empty, 6 old and 3 full disks, 60 losses of unsynced bytes, 9 flipped bits and 6 storms. The trap for a change of members sprang 6 times in 7 tries.
The nodes used a ladder 5,270 times, added up in cells 59,155 times and moved a kept whole tally 20,378 times. The cut loads, the scrub and 12,734 of the questions above ran at this commit too.

### The archive that stayed behind

In one record `status` was not clean two minutes after a change of members: the archive was 118 s behind. Its MinIO had died or hung six times in that span. A purge was waiting too, and the archive then announced a gap.
It was whole again within half a minute of the flag, and restored rightly. Its code has not changed since 87a2ec45. Five nodes under writes then ran through these cases, in two clusters side by side on four cores.

| MinIO is killed for 3 s in every 20 | 120 busy loops | The greatest lag, s |
|---|---|---|
| no | no | 0, 1 |
| yes | no | 4, 5 |
| no | yes | 4, 4 |
| yes | yes | **40, 42**, and 1 as soon as both had ended |

So it takes both, and the lag then outlasts several outages. The full 118 s were not reached. The second cluster had the record's small `transfer_chunk_bytes`, which was the first guess and made no difference.
During the lag, `status` said that the archive waited for a new base. By the code it says so whenever the writer has finished no round since it started again, even if no base is needed.

### Verdicts at 28574ebb

The list is that of the earlier checks, compared again with the requirements and [the guarantees](../docs/guarantees.md). I7 and I8 are new. The numbers are checks in the nine records.

| Promises | Verdict | Checks |
|---|---|---|
| Durable | held | D1 45,574, which also judges D2 to D5 under their faults |
| Fresh | held | F1 46,518; F2 66,085; F3 113,706; F4 33,116 |
| Once | held | O1 6,974; O2 34,618; O3 557; O4 2,107; O5 directed |
| Complete and exact | held | K1 46,518, which also judges S1; K2 1,283,909; K3 111,823; K4 24,177; K5 41,448; K6 13,402; K7 34,790; K8 6,568; K10 8; K11 2,444; K12 684; K14 4,960 |
| K9, a wrong mark is named | no longer promised | The marks have no effect, and the answers were right |
| Storms and skew | held | S2 7,842; S3 24,177; M3 directed |
| S4, no rows move | held, but `bytes` can pass `call_bytes` | 1 of 284 directed checks showed 20,722 under a cap of 20,000, in a cluster after kills. See [above](#the-bytes-of-a-call) |
| Writes | held | W1 72,777; W2 56,128; W3 491; W4 88,110; W5 889; W6 85,911; W7 13,392; W8 570; W9 58,679; W10 3,197; W11 directed; W12 999 |
| Retention | held | T1 97; T2 485 |
| Changes | held | C1 34,874; C2 1,899; C3 81; C4 570; C5 1,547; C6 directed |
| Access | held | X1 8,501; X3 1,464; X4 to X6 directed |
| Erasure | held | R1 8,999; R2 18; R3 directed; R4 34 |
| Backups and the archive | held | B1 488; B2 2,399; B3 3; B4 3; B6 265; B7 1 |
| Loads | held | I1 311; I2 122; I3 86; I4 61; I5 3 |
| I7, a cut load may be finished at any time | held | 14 directed |
| I8, a grown file without a key costs its new rows and one hash | held at 648ce5da | directed |
| Exports, followers and SQL | held | Q1 89; Q2 1; J1 12; J2 920; Y1 9,837; Y2 726 |
| Honest refusals, in time | held | E1 202,490; E2 70,941; P1 53,354 |
| V1, recovery | **flagged once** in 190, for the archive's lag while its store kept failing | See above |
| Nodes and memory | held | V5 546; V8 3; M1 9; V4 and V7 directed |

**Not checked at this commit:** S5, X2, V2, V3, V6, V9, V10, B5, B8 with another count of partitions, R5, D6 to D8, G1, G2, K13, I6 and Q3; Kafka; and links that fail among 50 nodes. Their verdicts are those of the earlier checks, where they have one.
