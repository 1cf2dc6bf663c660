# What the fault run found

## In the product

| Seen | Cause | Fix |
|---|---|---|
| 2 of 21,596 answers broke `errors`: a `503 not_formed` to a call had neither `Tallyhost-Call-Id` nor `Server-Timing`. Both came from a node in its first milliseconds on an empty disk. | The headers were added only once a call had been authenticated, and a node without a catalog cannot do that. | Such a refusal gets an id, which names its line in the log. |
| After 22 minutes on 12 nodes, `progress`: a replica stayed in doubt for good. Its partition served, and no answer was wrong. | A node came back on an old copy with a replica of a group that had since moved away. Both members that it remembered had been drained and stopped, so no one could tell it. It kept its stale rows on disk, and counted as in doubt and leaderless. | A leaderless replica that the catalog places elsewhere also asks the catalog's voters whether it was removed. Test: `AnOldDiskDropsGroupsWhoseOtherMembersHaveLeftTheCluster`. |
| With one link cut for 25 s, between a coordinator and the catalog's leader, 15 of 1,537 calls broke `deploy`: they ran the old version. | A change of the catalog was carried only to nodes not marked absent, and only directly. The coordinator was marked absent, yet served on. A revoked token would have lasted there too. | A change goes to every node that is not removed, and through two others to those that do not answer. Test: `ReachANodeThatOnlyTheCatalogsLeaderCannotReach`. |

In that same run, calls whose coordinator could not reach one of their leaders were refused for as long as the cut lasted.
They now go through a relay: over 14 such cuts, 3 of 8,059 calls failed, counting from 2 s into each cut and at other nodes.

A deploy could be acknowledged while a split hid a coordinator from it. With 6 of 12 nodes out of reach, one accepted 5 calls
under the old version, and published them within 0.2 s of the split's end. The fix is the [floor](deploy-floor.md).

## Long runs

Each had 12 nodes and `--load 100`. Operations checked:

| Code | Minutes | Faults | `P1` | `P2`, `P4` | `P3` | `top-K` | `write once` | Broken |
|---|---|---|---|---|---|---|---|---|
| before 440a5b8 | 24 of 30 | 335 | 244,199 | 85,621 | 103,759 | 70,699 | 94,380 | `progress` once: the stray replica |
| ca4d166 | 30 | 428 | 316,582 | 135,309 | 128,631 | 88,191 | 121,498 | none |
| 4e5c363 | 15 | 203 | 162,639 | 68,621 | 66,454 | 44,862 | 62,372 | `deploy` in 5 of 44,862 calls: the split above |

## In the run itself

A clean run proves little unless the run can fail. So the simulator's planted bugs were switched on in a scratch build of
the real program, and each was run for two minutes on four nodes.

| Planted | Reported |
|---|---|
| a vote from an old disk | `P1` 10 times, `P2` 53, `P3` 11, `P4` 548, and others |
| a slot filled twice | `P4` 64 times, `P4 receipt` 17 |
| a missing slot | `P4` 470 times, `P4 receipt` 134 |
| a second result for a key | `P3` once |
| no fence | **nothing** |
| an acknowledgement before the sync | not tried: killing a process loses no unsynced write |

The missing fence went unseen for three reasons.

- A paused node soon held every writer for its 3 s timeout, so there was no newer write for a stale read to miss. Most
  writes now give up after 0.3 s and go to another node.
- A resumed leader hears of its successor before it reads a request. One fault now wakes it while it is cut off, and reads
  prefer the node that last answered for the account.
- A node that failed lately leads little, so random victims were mostly followers. Most faults now strike a leader.

With all three, two minutes on six nodes caught each of the five: no fence (`P2` 8 times, and 5 published ids "not found"),
the old disk's vote (`P1` 10), the slot filled twice (`P4` 118), the missing slot (`P4` 882) and the second result (`P3` 3).

The relay first found a connection's node in `/proc/net/tcp`. On a busy machine that stalled it, and with it the whole
cluster, for tens of seconds. It now asks `sock_diag` about the one connection.

## Relays, table copies and floors

The run as it stood could hardly have failed on these.

- It ranked 48 keys, and a host tells at least 44 unasked. No call had a filter. A new route filters late and recent rows
  and ranks up to 1,024 keys.
- Two artifacts alternated, and a deploy without an answer excused its artifact for 150 s. Most deploys are now of new bytes.
- No fault left a deposed leader within reach of a coordinator, or aimed a split at a result group.

Four bugs were then planted in a scratch build, and run for one or two minutes. The last two ran with only the fault that is meant for them.

| Planted | Reported |
|---|---|
| caches ignore a replace or delete | `P2` 644 times, `P4` 906 |
| an abridged top bounds its other keys by zero | `top-K` 567 |
| a report needs no witnesses | `P2` 45 |
| a deploy does not wait for the result groups | `deploy` 40 |

A floor that is waited for but is zero went unreported, under an earlier form of that split. The simulator plants that one.

## A host that counts as absent

The checker does not judge how many calls are refused, so this passed every run. It showed when the calls of each long cut were counted.
With the link between the catalog's leader and one host cut for 20 s, six times, none of 5,950 calls through other nodes failed in seconds 2 to 10,
and 1,227 of 6,243 in seconds 10 to 20. The leader was also a coordinator. It marked the host absent, which took the host out of every cell, so it had no
relay, though it still led partitions. Since 0902f05 an absent host stays in its cell, and the same six cuts fail none of 7,702 calls.
Test: `AnAbsentHostIsReachedThroughARelayButIsNone`.

One recovery after such a cut had taken 32 s, while calls were served from its fifth second on. It did not recur in 12 cuts made to
find it (at most 3.6 s). The balancer planned three times in that stretch, and a follower can show as lagging for a moment while leaders move,
which restarts the second of health that the run waits for. That is a likely cause, not a proven one.

## The last pass

On d9b01fe: 12 nodes for 12 minutes, 12 through relays for 8, and 50 for 8. On 0902f05, with the fix above: 12 nodes for 5 minutes, the same
through relays, and the six long cuts. The runs on 12 nodes had `--load 100`. No promise was broken.

| | d9b01fe | 0902f05 |
|---|---|---|
| **Faults** | 224 | 91 |
| kills and stops, of one node or all | 47 | 17 |
| reboots, of one node or all | 9 | 4 |
| pauses, also with a cut | 47 | 20 |
| cuts and splits, ambushes included | 83 | 36 |
| old disks, empty disks, flipped bits | 16, 5, 5 | 6, 2, 2 |
| nodes added, drained | 6, 6 | 2, 2 |
| **Operations checked / broken** | | |
| `P1` | 290,665 / 0 | 138,372 / 0 |
| `P2`, `P2 order`, `P4`, each | 185,780 / 0 | 90,841 / 0 |
| `P3` | 213,239 / 0 | 109,452 / 0 |
| `P3 reuse` | 14,125 / 0 | 7,500 / 0 |
| `P3 expiry` | 20,488 / 0 | 5,256 / 0 |
| `P4 receipt` | 111,440 / 0 | 53,725 / 0 |
| `top-K`, `deploy`, each | 140,508 / 0 | 68,970 / 0 |
| `write once` | 111,999 / 0 | 53,018 / 0 |
| `artifact` | 173,592 / 0 | 84,897 / 0 |
| `errors` | 502,904 / 0 | 245,100 / 0 |
| `progress` | 221 / 0 | 103 / 0 |

On d9b01fe the simulator caught all seven planted bugs, and an upgrade from 0.1.0 with all nodes stopped kept each of 1,292 writes made across it.

## Columns, tokens, detours and moved nodes

Three promises had no check: new columns, revoked tokens and detours. No fault returned a node to an earlier folder or machine.
With these added, the run was tried on scratch builds for one or two minutes each, with only the faults that are meant for the bug.

| Planted | Reported |
|---|---|
| a table copy keeps most removed rows | `P2` 565 times, `P4` 1,938 |
| no detour | `detour` 55 of 392 |
| a schema comes from the node's own catalog | `columns` 8 |
| a revocation names no unheard node | `revoked` 4 |
| boot memory outlives a move to another folder | `P1` 18 |
| no generations (677a23f, which listed that move as an assumption) | `P1` 15 |
| a key read takes its columns from the entry node | **not shown** |
| a change needs no fresh rights | **nothing** |

The last two need a node that is behind yet reaches a leader, which these faults give only for moments.

Each commit below ran on 12 nodes with `--load 100` for at least 6 minutes, directly and through relays. a6a14ba also ran on 6 nodes for 4.5 minutes
with mostly faults of disks, nine moves between machines among them. No promise was broken.

| Operations checked | 7b3b903 | 677a23f | a6a14ba |
|---|---|---|---|
| Faults | 97 | 127 | 157 |
| `P1` | 137,150 | 156,977 | 189,208 |
| `P2`, `P2 order`, `P4`, each | 85,978 | 100,202 | 123,431 |
| `P3` | 101,230 | 117,524 | 145,254 |
| `top-K`, `deploy`, each | 64,970 | 76,392 | 93,629 |
| `write once` | 52,796 | 60,023 | 73,050 |
| `columns` | | 14,559 | 15,687 |
| `revoked` | | 16,827 | 26,531 |
| `detour` | | 7,040 | 7,040 |
| `errors` | 234,886 | 302,374 | 379,574 |

## Waves, copies made ahead, and readiness

Each run had 12 nodes and `--load 100`, and those through relays `--set relay_from_hosts=3`. Each was made once, and none broke a promise.

| | f4f4010 | f4f4010, relays | b86924b | b86924b, relays |
|---|---|---|---|---|
| Minutes | 30 | 12 | 20 | 12 |
| Seed | 75956 | 282606 | 400550 | 85669 |
| **Faults** | 264 | 100 | 164 | 99 |
| kills and stops, of one node or all | 50 | 20 | 36 | 16 |
| reboots, of one node or all | 11 | 2 | 7 | 5 |
| pauses, also with a cut | 35 | 15 | 14 | 14 |
| cuts and splits, ambushes included | 115 | 45 | 72 | 44 |
| old disks | 29 | 10 | 19 | 10 |
| empty disks | 6 | 2 | 4 | 3 |
| flipped bits | 6 | 2 | 4 | 3 |
| nodes added | 6 | 2 | 4 | 2 |
| nodes drained | 6 | 2 | 4 | 2 |
| Slowest recovery | 9.8 s | 10.4 s | 9.7 s | 11.7 s |
| **Operations checked** | | | | |
| `P1` | 333,129 | 135,561 | 223,018 | 137,333 |
| `P2`, `P2 order`, `P4`, each | 214,404 | 87,446 | 142,300 | 86,359 |
| `P3` | 237,971 | 99,700 | 159,473 | 98,180 |
| `P3 reuse` | 15,396 | 6,562 | 10,548 | 6,493 |
| `P3 expiry` | 33,526 | 10,933 | 20,378 | 10,492 |
| `P4 receipt` | 126,324 | 51,478 | 84,037 | 51,214 |
| `top-K`, `deploy`, each | 163,046 | 66,666 | 108,245 | 65,451 |
| `write once` | 128,263 | 52,150 | 85,771 | 52,823 |
| `artifact` | 200,529 | 82,015 | 133,236 | 80,604 |
| `columns` | 32,313 | 12,480 | 21,178 | 13,018 |
| `revoked` | 55,953 | 22,174 | 37,571 | 22,197 |
| `detour` | 14,960 | 5,720 | 10,120 | 5,720 |
| `errors` | 667,898 | 270,022 | 445,139 | 270,070 |
| `progress` | 185 | 76 | 126 | 77 |

Promises that the run does not judge were checked by scripts outside the repository, on three to seven real nodes. These were killed, stopped,
paused, cut off, and restarted on old and empty disks. The checks of access and of copies ran twice on f4f4010, and once on b86924b.

| Checked / broken | f4f4010 | b86924b |
|---|---|---|
| Faults | 297 | 243 |
| calls are exact when a table with copies gains columns | 64,413 / 0 | 30,231 / 0 |
| a deployed service runs, and a removed one does not | 25,455 / 0 | 12,353 / 0 |
| replaced rights and removed principals are refused | 53,416 / 0 | 24,631 / 0 |
| lists of services and principals show every change | 30,698 / 0 | 14,429 / 0 |
| only the caller and admins read a result | 37,253 / 0 | 17,327 / 0 |
| a backup goes on, and restores all that was acknowledged | 59,262 / 0 | 60,995 / 0 |
| `drain` returns once the node is removed | 4 / 0 | 8 / 0 |
| rows stay for `retention_s`, and then go | 200 / 0 | 400 / 0 |
| a call counts the write before it | 5,921 / 0 | 15,415 / 0 |
| `/readyz` gives `503` from 2 s into a cut | 21 / 3 | 84 / 0 |
| the other nodes stay ready | 126 / 0 | 504 / 0 |
| all nodes serve again | 348 / 0 | 287 / 0 |

**`/readyz` broke its two seconds on f4f4010**, with 2.04, 2.10 and 2.14 s. On simulated time 6 of 50 moments of a cut were late, by up to 105 ms.
[Readiness](readiness.md) has the cause and b86924b the fix. With it, the same 21 cuts and 63 more took 1.07 to 1.91 s, and the worst simulated
moment takes 1.885 s for a host, the catalog's leader or a gateway.

Six further backups on each commit ended while the failed node was still down. The slowest took 16 s, with its entry node paused.

The tests that b86924b changed were tried against the bugs that they are meant for.

| Test | Tried | Result |
|---|---|---|
| `AHostNoticesACutWithinTwoSecondsWheneverItComes` | the code before the fix | fails at 6 of its 50 moments; the other tests of cuts pass |
| `AHostThatHasLostItsPartitionsIsNoRelay` | a relay keeps its turn after losing its partitions | fails; its form in f4f4010 passed |
| `test_formats.py` | both fixtures unpacked the old way and the new | the same files and modes, and no assertion changed |
