# The promises, checked for 0.10.0

A model that had written none of the code recorded what clients sent and got while real processes failed, and judged that record with a checker that shares no code with `tools/faultrun`.
It made ten runs of 90 to 120 s on one busy machine: eight at 930b2646, and two at 3a0cf7e9. They had swaps and changes of columns, waves, relays, drains, a standby, rescues and losses of power.

| | |
|---|---|
| Answers about the ledger | 25,489 judged, and 1,841 not |
| Checks | 980,084 |
| Lost writes, wrong answers | none |
| Doctored answers caught | 2,357 of 2,357 |
| Statements of several plans that must balance, a new check | 9,029, all right |

The promises about swaps and deleted versions that 0.9.0 broke now held. One flag was the checker's own mistake about a join's partitions. Three promises were broken, each by a fix of this release:

| Promise | Bug |
|---|---|
| A node stays within `memory` | [Waiting statements pinned replaced rows](bugs/waiting-statements-pin-replaced-rows.md), since mended |
| A storm leaves connections for health checks | [Waiting statements took them all](bugs/waiting-statements-take-all-connections.md), since mended |
| A statement outlasts the failure of another node | [A reset counts as a lost node](bugs/reset-connection-counts-as-a-lost-node.md), which is open |

**Not checked:** restores, lending, full disks, TLS, S3, PostgreSQL and Kafka as sources, mixed releases, and many nodes. The check was not repeated after those two mends, nor after three of times and parameters and one of the SDK.

Before the fixes, another model had checked 13bb2623 on 4 to 69 nodes, with dropped packets beside waves, relays and TLS: 258 faults and 43,945 answers, with no lost write. It found one wrong answer and four refusals, which are mended.

## Changed checks

Models that had not written a change read each test that it altered or removed. They found these weaker, and all others as strict.

| Check | What it no longer has |
|---|---|
| Three tests of `test_kafka_compaction.py` | They pass `--skip-lost`, since a harmless repeat after a gap looks like a row that was deleted and made again |
| `sql_questions.py` | It draws no `%` by zero, and takes any `overflow` if DuckDB's answer has an infinity |
| `test_feeds_going_back.py`, `NoTopIsScannedAfterTheFinish` | They went with level 2. Nothing takes a follower back from 0.10.0 to 0.9.0 |
| Four tests of `test_memory_of_partials.py` | They [have their own cores](bugs/tests-of-windows-starve.md) |

A later reader compared two more with their form in 0.9.0, and found both weaker.

| Check | What it had lost | Now |
|---|---|---|
| The tests that replace the two of `window_room_test.cc` | They read the error of a scan without checking that it had failed, and not its code. None had a final refusal beside other resident memory, or a refusal of small windows that may be retried | Restored. A lone order is still not refused for holding 300 of 512 MiB, since [the limit is now 11/16](leases-of-a-call.md), at its next scan |
| `StoredSums.APurgeTakesAFiltersValueOffAllDisksForGoodAndKeepsTheSums` | Gateways no longer store the menu, so it expected the value on the nodes that had files of sums. That also holds if a host has neither | It expects the value on exactly the voters of the partitions |

Two outside reproductions refused a right outcome. One of a new schema ran in a copy that gives `--forget-deleted`, which a second model found as strict. One of intervals ran in a copy that takes `22003` for a refusal, which nobody else read.
