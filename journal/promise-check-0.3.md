# The promises, before and after the fixes of 0.3.0

A tester listed 77 promises from the requirements and the documents. Its checker shares no code with the product or with `tools/faultrun`. It runs each node as a process,
records what clients send and get under faults, and judges that record. Directed checks decide what a random record cannot. The ids are that list's own.

| | At b4b186c, by the core tester | At 059429b, by the promise tester |
|---|---|---|
| Random records | 12, with 1.66 M checks | 14, with 1.33 M checks of 57,367 answers. Each had 50 to 130 s of faults, on 3 to 8 nodes |
| Also | the directed checks, and 37 reproductions of known bugs | the directed checks, with full disks and an upgrade, but no reproduction |
| Broken, held, not checked | 41, 32, 4 | 2, 74, 1 |

The two columns do not measure the same. Most of the 41 were shown by reproductions, and the random records alone broke two. "Held" means only that these checks saw no violation:
the README's known issues still narrow D1, D3, D4, K1, K9, W2, W11, C2, C3, E1, R3, V1, V2, V8, M1 and P1. No run had 50 nodes or 1,200 partitions.

The faults at 059429b included 55 losses of unsynced bytes, 44 kills, 22 losses of power, 21 isolations, 36 one-way cuts, 18 slow disks, 16 reboots, 14 pauses, 10 faults aimed at a promotion, and 5 each of old, empty and full disks.
The checker was changed in three ways. A write from during a backup need not repeat its first counts after a restore, which is looser and is now documented. No call may run an earlier version than
one before it, which is stricter. And it reads the new form of a change of members.

O5 is broken by the `410` for another's erased result, and B1 by [sending writes again after a restore](bugs/resent-insert-conflicts-after-a-restore.md).

After the last fix, at 01a09fd, two more records of 110 s had no violation in 14,311 answers and 411,748 checks. One had the usual faults, and the other relays, three zones, and faults aimed at
promotions and moves. Neither restored a backup, and the directed checks were not repeated.

| Id | Promise | b4b186c | 059429b | Checks / violations at 059429b |
|---|---|---|---|---|
| D1 | A write that got `200` is still in effect after any minority of each of its partitions' replicas has failed, for a while or for good. | broken | held | 56043 / 0 |
| D2 | A write that got `200` is still in effect after all nodes lose power or reboot at once. | held | held | by others |
| D3 | A node that returns on an empty folder, an old copy of its folder, or its original folder after a copy has run elsewhere, takes back no acknowledged write, result or change. | broken | held | by others |
| D4 | Damaged bytes on a disk never reach a function, a read or the decision of a write, and are repaired from a peer without an operator. | broken | held | by others |
| D5 | Adding, draining and replacing nodes loses nothing, whatever single fault strikes during the move. | broken | held | by others |
| F1 | A call counts every write that was acknowledged before the call's key was first sent. | broken | held | 40946 / 0 |
| F2 | A read of one key's rows shows every write, and every column, that was acknowledged before it was sent. | broken | held | 33731 / 0 |
| F3 | What one answer has shown is never missing from an answer that is first asked for later. | held | held | 87095 / 0 |
| F4 | An answer shows no row that no client has sent, and none before it was sent. | held | held | 38599 / 0 |
| O1 | Every answer under one idempotency key has the same status, content type, body, call id and artifact, through any node, and after any deploy, failover or restart. | held | held | 13301 / 0 |
| O2 | A call id names at most one result, and is never used for another call. | held | held | 39754 / 0 |
| O3 | Another method, path, query or body under a used key gets `422`. | held | held | 934 / 0 + 120 / 0 |
| O4 | A result is kept for at least `result_retention`; after that its key gets the result or `410` for at least `tombstone_retention`, and never runs again. | held | held | 1051 / 0 |
| O5 | A key is scoped to its service and principal, and only that principal and admins can read or erase its result. | broken | broken | 183 / 1 |
| K1 | A published result counts each partition that the plan touches exactly once, read by its current, fenced leader. | broken | held | 40946 / 0 |
| K2 | A receipt lists each touched partition once, with the node that led it in that epoch. | held | held | 168829 / 0 |
| K3 | A call that cannot be complete gets a typed refusal (`deadline`, `budget` or `unavailable`) and never a partial answer. | held | held | 89069 / 0 |
| K4 | A top-K list is exact for the rows that the call counted, with negative values, and ties go to the smaller key. | held | held | 17532 / 0 |
| K5 | Answers from slices, table copies, pages, bands and key files equal those of a plain scan, after late rows, replaces, updates, deletes and expiry of any age. | broken | held | 35783 / 0 |
| K6 | Sums are exact (128 bits; floats rounded once), merging does not depend on order, and a partial that passes a cap ends the call with `budget` and is never trimmed. | broken | held | 2347 / 0 + 276 / 0 |
| K7 | The handler, partition functions and reducer of a call all come from the artifact in `Tallyhost-Artifact`. | held | held | 39858 / 0 |
| K8 | All inputs of one partition's function come from one snapshot of it, and `Groups` gives each key's rows in `order_by` order. | held | held | 5283 / 0 |
| K9 | A stage that is wrongly marked `additive` or `combine` is found by audits and then runs plainly. | broken | held | 14 / 0 + 26 / 0 |
| K10 | An answer above 1 MiB is stored and replayed whole, with no piece of another run. | held | held | 55 / 0 |
| S1 | When a leader changes in the middle of a call, a stale leader's partial is never counted beside or in place of the new leader's, with or without relays. | broken | held | by others |
| S2 | Cold starts, deploys and retry storms do not multiply load: the excess is refused at once with `503 overloaded`, what is answered is exact, and service returns when the storm ends. | held | held | 3118 / 0 |
| S3 | Partials from many partitions under skewed data neither collide on keys nor overflow silently: the answer is exact or the refusal is `budget`. | held | held | 17532 / 0 + 225 / 0 |
| S4 | Only bounded partials, and no raw rows, cross the network for a call. | held | held | 283 / 0 |
| S5 | 2,000 calls a second over 50 to 1,200 partitions are answered within 800 ms. | not checked | not checked |  |
| W1 | A write is atomic within each partition. | held | held | 43902 / 0 |
| W2 | A write or delete that is repeated under its key, through any node and within `result_retention`, changes nothing and gives its first counts. | broken | held | 21403 / 0 |
| W3 | Another body or other options under a write's key get `422` and store nothing. | broken | held | 934 / 0 |
| W4 | The counts of a write (`inserted`, `duplicates`, `replaced`, `skipped`, `updated`, `stale`, `deleted`) are the true ones. | broken | held | 59721 / 0 |
| W5 | A body with a bad row stores nothing; a conflict or a missing row stores nothing in its partition, and the other partitions store their share. | held | held | 1398 / 0 |
| W6 | An update changes only the columns that it has, in one step, so racing updates of different columns both take effect. | broken | held | 79314 / 0 |
| W7 | While a row exists in a table with `version_by`, every change raises that column, and an older change is counted as `stale`. | held | held | 27312 / 0 |
| W8 | Setting, changing or removing `version_by`, or adding a column, holds for every write sent after the `200`, through any node. | broken | held | 714 / 0 |
| W9 | A row that was deleted, replaced or updated is hidden from every later read and never comes back by itself. | held | held | 58027 / 0 |
| W10 | A write that has waited past its deadline is not applied: what the first call or read after that deadline lacks never appears. | broken | held | 2876 / 0 |
| W11 | A loaded value is stored exactly or refused, and running `load` again adds nothing. | broken | held | 180006 / 0 |
| T1 | No row expires before it is `retention_s` old by most nodes' clocks, nor by an earlier value after the `200` of a change. | held | held | 123 / 0 |
| T2 | While most nodes answer, rows older than `retention_s` are dropped within `expire_rows_interval`, and stay dropped. | broken | held | 375 / 0 |
| C1 | A call first sent after the `200` of a deploy or rollback runs that version or a later one, through any node; after the `200` of a removal it runs none. | broken | held | 79780 / 0 |
| C2 | A change of tables, services, access or nodes that is repeated under its key changes nothing and gets its first answer. | broken | held | 2918 / 0 |
| C3 | A change is not recorded later than 20 s after its arrival, so one that a later look has shown absent never appears. | broken | held | 36 / 0 |
| C4 | A `GET` of tables, services or principals shows every acknowledged change. | broken | held | 714 / 0 |
| C5 | After the `200` of a drop, no call or read sees the table's rows, and a table made again under the name starts empty and keeps what is written to it. | broken | held | 1916 / 0 |
| C6 | A service reads only the tables that it declared, and its code has no clock, files or network, nor any trace of an earlier invocation. | broken | held | 29 / 0 |
| X1 | After the `200` of a revocation, a removal of a principal or a loss of a right, no node honours it. | broken | held | 15608 / 0 |
| X2 | A revocation that was recorded but not acknowledged holds everywhere within 46 s. | not checked | held | 10 / 0 |
| X3 | A token whose creation was acknowledged is accepted by every node until it is revoked; faults never turn it into a `401` or `403`. | broken | held | 1572 / 0 |
| X4 | A request without the right is refused, and row counts are shown only to those who may read the tables. | broken | held | 132 / 0 |
| X5 | No change leaves the cluster without an admin's token; logs hold no token; only a token's hash is stored. | held | held | 58 / 0 |
| X6 | Off loopback, nothing runs without TLS unless asked, and a peer without the secret or of another cluster is refused. | held | held | 8 / 0 |
| R1 | After the `200` of an erasure, the result's id and key get `410` through every node, and the call never runs again. | broken | held | 16235 / 0 |
| R2 | When `table purge` returns, no node's files hold a row that was deleted, replaced or expired before it began, nor a dropped table or erased result. | broken | held | 25 / 0 |
| R3 | A running node drops such bytes unasked within three `scrub_interval`s, and a drained node within seconds. | held | held | 4 / 0 |
| R4 | A backup holds no row that was deleted before it began. | held | held | 44 / 0 |
| B1 | A backup that ends well holds every table, service version, principal, row, write key and result that was acknowledged before it began, even if nodes fail meanwhile. | broken | broken | 523 / 2 |
| B2 | In the restored cluster, a call or write key that was answered before the backup gets the same bytes, call id or counts, and new calls get ids that were never used. | held | held | 501 / 0 |
| B3 | A backup goes on if a node fails, a restore that is cut short goes on when run again, and until it ends the cluster answers `503 restoring`. | broken | held | 2 / 0 |
| B4 | A damaged or unfinished backup is refused before anything changes, and its tokens do not work unless `--keep-tokens` is given. | held | held | 2 / 0 + 47 / 0 |
| E1 | Failing nodes cause only `503`, `504` or no answer, each marked `retryable`; a valid request never gets a final refusal because of a fault. | broken | held | 149704 / 0 |
| E2 | A call is answered or refused by its deadline, and a write by its own. | broken | held | 16568 / 0 + 30 / 0 |
| V1 | When the faults end, every node serves again and every group has all its replicas, without an operator. | broken | held | 220 / 0 |
| V2 | While only a minority of each group is away, for a while or for good, the cluster serves; a dead node's replicas are made again after `replace_absent_after` without an operator. | broken | held | 5 / 0 |
| V3 | While a single link is cut, both its ends still serve. | broken | held | 19 / 0 |
| V4 | `drain` ends, also for a node that is dead, and only when the cluster needs nothing of the nodes, services' files included; a new node takes its share by itself. | broken | held | 32 / 0 + 1 / 0 |
| V5 | A node stays up: no request, fault of a peer or damaged file ends its process, and `SIGTERM` ends it with status 0 within 20 s. | held | held | 354 / 0 |
| V6 | `status` and `/readyz` tell the truth: "ready, with no replica behind" means that another disk may now be lost. | broken | held | 4 / 0 |
| V7 | Nodes may get new addresses, all at once, if they share a right seed. | held | held | 48 / 0 |
| V8 | A full disk refuses with `503 disk_full`, loses nothing, and service resumes by itself once there is room. | not checked | held | 5 / 0 + 1362 / 0 |
| V9 | After an upgrade, data, stored results and deployed services carry over; a node stops rather than read files of a newer release. | not checked | held | 2632 / 0 |
| M1 | A node keeps its resident memory within `memory`. | held | held | 14 / 0 |
| M2 | No promise depends on a limit, nor on the time of day. | broken | held | by others |
| M3 | One flow that asks too much is refused while the others are not. | held | held | 15 / 0 |
| P1 | The Python client and the commands give each call, write and change one key, repeat it until the answer is final, and raise `Unknown` rather than guess. | held | held | 15936 / 0 + 60 / 0 |
