# The promises during the fixes of 0.8.0

At 192fa76c, of 303 promises, 241 held, 11 were broken and 51 were not checked. A model that had not written the code checked them in one hour, on four cores, with unchanged programs as separate processes.
"Held" means that the checks named here met no violation. Many promises have several clauses, and a small number of checks covers only some of them.

| How | Means. The number after it counts its checks |
|---|---|
| Record | Every request and answer of many clients on five nodes, judged against a model. Nodes were killed, paused, cut off, rebooted, drained, robbed of unsynced bytes and given empty, old or damaged disks. Backups and archives were restored. The judge also had to catch doctored records |
| Medley | Random mixes of tallies, rankings, labels and windows in all three shapes of stage, under small caps, corrections and kills, compared with a model |
| Directed | Requests that were written for that promise |
| Earlier bugs' scripts | 121 scripts of the bugs of 0.7.0. Of them 101 were right, 15 showed a fault and 5 failed in their set-up. Most of those 20 are known issues or meet a documented change of 0.8.0; not each was examined |

| Id | Promise | Verdict | How |
|---|---|---|---|
| D1 | Acknowledged writes survive a minority's failure | held | Record, 22,114 |
| D2 | Writes survive the loss of all power | held | Record: D1 held across losses of unsynced bytes on all nodes, and a reboot of all |
| D3 | Empty or old disks take nothing back | held | Record: D1, O1 and C1 held across empty and old disks |
| D4 | Damaged bytes are hidden and repaired | held | Record: exact answers and recovery after flipped bits |
| D5 | Adding and draining lose nothing | held | Record: D1 held across drains and faults aimed at promotions |
| D6 | A node refuses a wrong folder | held | Record, 2; Directed, 4 |
| D7 | Release and adopt move a node | held | Record, 6 |
| D8 | An only disk waits for a vouch | held | Directed, 3. Without `standalone` |
| D9 | Rescue after a lost majority | held | Record: two rescues, 6 checks. In that run the checker's loads and its follower stopped and asked for `--resend`, as 0.8.0 documents |
| D10 | Guards of `declare-lost` | not checked | No time |
| D11 | Unreadable files go only beside sound peers | not checked | No time |
| D12 | A forked replica is set aside | not checked | No time |
| F1 | Calls count all acknowledged writes | held | Record, 16,761 |
| F2 | Reads of a key are fresh | held | Record, 24,904 |
| F3 | Answers never go back | held | Record, 35,552 |
| F4 | No row that nobody sent | held | Record, 14,453 |
| O1 | One answer for each key | held | Record, 5,406 |
| O2 | One result for each call id | held | Record, 16,014 |
| O3 | A reused key gets 422 | held | Record, 444; Directed, 120 |
| O4 | Results last, then give 410 | held | Record, 1,099 |
| O5 | Keys are scoped | held | Directed, 183 |
| O6 | Racing retries share a result | held | Directed, 36 |
| K1 | Each partition counts once | held | Record, 16,761 |
| K2 | Receipts are true | held | Record, 72,392 |
| K3 | Typed refusals, no partial answers | held | Record, 53,797; Medley, 481 |
| K4 | Top-K is exact | held | Record, 3,901; Medley, 13,662 |
| K5 | Reuse equals a scan | held | Record, 15,475 |
| K6 | Sums are exact or refused | held | Record, 2,308; Directed, 276 |
| K7 | One artifact for a call | held | Record, 13,617; Directed, 12 |
| K8 | One snapshot, and ordered groups | held | Record, 2,630 |
| K10 | Large answers replay whole | held | Record, 3 |
| K11 | A fault never causes `budget` | **broken** | New: a ranking over 16 windows gets `422 memory` once a dead node is given up. It held for the four caps of a budget |
| S1 | No stale leader's partial | held | Record: K1, K2 and F1 held while leaders were paused, cut off and killed |
| S2 | Service returns after a storm | **broken** | New: after an overload or an outage, an idle cluster goes on refusing 95% of a light load that comes in batches |
| S3 | Skew gives an exact answer or `budget` | held | Record, 3,901; Directed, 225; Medley, 13,662 |
| S4 | Only capped partials cross the network | **broken** | Known: in a test with kills, `bytes` reached 21,346 under a cap of 20,000. A plain sum also at times passed the test's own bound of 8,000, which was not examined |
| S5 | 2,000 calls a second | not checked | A benchmark; the documents say that it is missed |
| W1 | Atomic in a partition | held | Record, 23,508 |
| W2 | A keyed repeat changes nothing | held | Record, 19,619 |
| W3 | Another body under a key gets 422 | held | Record, 424 |
| W4 | Counts are true | held | Record, 38,567 |
| W5 | Bad rows and conflicts | held | Record, 669 |
| W6 | Updates lose nothing | held | Record, 47,148 |
| W7 | Versions only rise | held | Record, 16,912 |
| W8 | Alterations hold at once | held | Record, 246 |
| W9 | Old rows never return | held | Record, 24,282 |
| W10 | Nothing applies late | held | Record, 1,437 |
| W11 | Loaded values are exact | held | Record, 191; Directed, 180,006 |
| W12 | Unread writes are refused | held | Directed, 2. Only the 504 |
| W13 | Repeats across a drop | held | Record, 67 |
| W14 | Order and nulls within a body | held | Record, indirectly: the model applies replaces and updates in order |
| W15 | Oversized writes get 413 | held | Directed, 3. Only `body_bytes` |
| T1 | Expiry is never early | held | Record, 40 |
| T2 | Old rows do expire | held | Record, 152 |
| T3 | Expiry resists wrong clocks | not checked | No time |
| C1 | Deploys take effect | held | Record, 13,402; Directed, 84 |
| C2 | Changes apply once | held | Record, 1,203; Directed, 42 |
| C3 | No change is recorded late | held | Record, 36 |
| C4 | Listings are fresh | held | Record, 246 |
| C5 | A drop takes effect | held | Record, 829 |
| C6 | The sandbox is closed | held | Directed, 29 |
| C7 | Versions never go back | held | Record, 13,154 |
| C8 | A refused drop erases nothing | held | Directed, 2. One drop without a leader of the catalog |
| C9 | Which schemas alter a table | held | Record, 82 |
| C10 | Rollback to the last ten versions | **broken** | New: a final 422 for a minute after several deploys of a large service. Rollbacks under kills held |
| C11 | No principal evicts another's keys | held | Directed, 2 |
| X1 | Revocations hold everywhere | held | Record, 7,468 |
| X2 | Unacknowledged ones hold within the lease | held | Record, 6 |
| X3 | New tokens work everywhere | held | Record, 828 |
| X4 | Rights are enforced | held | Directed, 132 |
| X5 | An admin remains; no token in files | held | Directed, 58 |
| X6 | TLS and the secret | not checked | No TLS was run |
| X7 | Reading needs `read` | held | Directed, 24 |
| X8 | Loading needs `write`; upkeep needs `admin` | held | Directed, 36 |
| X9 | The status hides row counts | held | Directed, 12 |
| X10 | The audit log | held | Directed, 3 |
| X11 | Rights are replaced; keys carry over | held | Directed, 6 |
| X12 | The lease on tokens | held | Directed, 2. Only the refusal after the lease |
| X13 | No token in the clear | not checked | Needs an address off loopback |
| X14 | Renewing certificates | not checked | No TLS was run |
| R1 | An erased result gives 410 | held | Record, 8,074 |
| R2 | A purge clears the files | held | Record, 6 |
| R3 | Erasure without a purge | held | Directed, 4 |
| R4 | Backups lack deleted rows | held | Record, 11 |
| R5 | A purge clears derived files | held | Record, 6 |
| R6 | A purge clears the archive | not checked | No time |
| R7 | A purge waits for absent nodes | held | Directed, 4. Only a node that is down |
| R8 | Erasure on a full disk | held | Earlier bugs' scripts only: erasure after a full disk |
| R9 | Unfinished pieces are erased | not checked | No time |
| R10 | Sources' records hold no values | not checked | No time |
| B1 | A backup holds everything | held | Record, 503 |
| B2 | Keys and ids after a restore | held | Record, 1,653 |
| B3 | Backups and restores survive faults | held | Record, 9 |
| B4 | Damaged backups are refused | held | Record, 9; Directed, 47 |
| B5 | A backup is one cut | held | Record, 9 |
| B6 | Several backups at once | held | Directed, 3 |
| E1 | Faults give only retryable refusals | held | Record, 100,126; Medley, 15,020 |
| E2 | Answers come by the deadline | held | Record, 17,262; Directed, 30 |
| V1 | Service returns when faults end | **broken** | New, find 1. Replicas and single calls did recover in the record |
| V2 | A majority serves; dead nodes are replaced | **broken** | Known: a death beside a reboot, or two nodes of the catalog down, stops service. Single deaths held in the record |
| V3 | One cut link | held | Record, 3 |
| V4 | Drains end safely | held | Record, 6; Directed, 1 |
| V5 | No crashes; a clean stop | held | Record, 128; Directed, 12; Medley, 97 |
| V6 | "Ready" allows the next loss | held | Record, 4 |
| V7 | New addresses | held | Directed, 48 |
| V8 | Full disks lose nothing, and recover | held | Earlier bugs' scripts only: full disks and quotas, by failing system calls |
| V9 | Earlier releases' data opens | held | Directed, 163. Only 0.7.0 |
| V10 | One full node refuses nothing | not checked | No time |
| V11 | Repeating `cluster init` | held | Directed, 4 |
| V12 | Guards of ids and drains | held | Directed, 2. Only the drain |
| M1 | Memory keeps to its bound | **broken** | Known: with many tables a node held 402 MiB of 384. It held in the record |
| M2 | Promises do not depend on limits | held | Record with small limits, and directed checks with default ones |
| M3 | One greedy flow is refused alone | held | Directed, 2 |
| P1 | Clients retry under one key | held | Record, 17,055; Directed, 60 |
| P2 | `Refused` is only a node's verdict | not checked | No time |
| P3 | The Python client: threads, decimals | held | Directed, 2. No forks |
| P4 | No proxy's answer is trusted | not checked | The known case, of other clients behind a decoding proxy, still shows |
| P5 | Commands move on; exit statuses | held | Directed, 3 |
| P6 | Behind nginx; `no-store` | held | Directed, 3. Only `no-store`, without nginx |
| FN1 | `row` counts each row once | held | Medley, 9,493 |
| FN2 | No state outlives a row or key | held | Directed, 9 |
| FN3 | `key` gets all rows in order | held | Record, 163; Directed, 3 |
| FN4 | `distinct()` and `only()` | held | Record, 163; Directed, 9 |
| FN5 | Joins | held | Record, 1,353. A join by another column is still published, which is known |
| FN6 | `partition` runs once for each | held | Directed, 6 |
| FN7 | Filters | held | Record, 2,308 |
| FN8 | Lists of keys | held | Record, 2,308 |
| FN9 | Exact measures | held | Record, 2,308 |
| FN10 | Sketches keep their bounds | held | Directed, 12 |
| FN11 | Columns are checked | held | Directed, 6 |
| FN12 | `tallyhost test` equals a cluster | held | Directed, 3. Not its cache |
| FN13 | A trap ends only its call | held | Directed, 27 |
| FN14 | Bad modules are refused | held | Directed, 9 |
| FN15 | Precedence of routes | held | Directed, 3 |
| AG1 | Bad arguments are named | held | Directed, 18 |
| AG2 | Times are exact | held | Directed, 78 |
| AG3 | Numbers are never cut in silence | **broken** | New: `lround` of a `long double` publishes -294967296 for 4000000000 |
| AG4 | Empty optionals in a reducer | held | Directed, 6 |
| SL1 | Slices are exact and fresh | held | Record, 627; Directed, 30; Medley, 9,493 |
| SL2 | Families never mix | held | Record, 2,308; Directed, 12; Medley, 9,493 |
| SL3 | Slices outlast failovers and deploys | held | Directed, 12 |
| SL4 | Spoilt slice files change nothing | held | Directed, 72 |
| SL5 | A deploy warms its slices | held | Directed, 9 |
| SL6 | Retries of cold calls end | held | Directed, 3 |
| SL7 | Receipts tell how it was served | held | Record, 1,257 |
| SL8 | Slices keep to their room | held | Directed, 3. Only memory |
| SL9 | Used slices are not evicted | not checked | No time |
| SL10 | Failed slicing gives a scan's outcome | held | Directed, 12. Only a trap outside the window |
| SL11 | Comparisons find no difference | held | Record, 7,483; Medley, 97 |
| SL12 | Idle families are forgotten | not checked | Takes two hours |
| RK1 | Rankings by any measure | held | Record, 656; Medley, 13,662 |
| RK2 | By differences and fractions | held | Record, 404; Medley, 13,662 |
| RK3 | `having` | held | Record, 716; Medley, 13,662 |
| RK4 | `per_group` | held | Record, 426; Medley, 13,662 |
| RK5 | Pages | held | Record, 502; Medley, 13,662 |
| RK6 | Keys without a score | held | Record, 81 |
| RK7 | `LocalTop` | held | Record, 165; Medley, 13,662 |
| RK8 | Rankings fit as the cluster grows | held | Directed, 2,261. From 3-5 nodes to 5-7 |
| RK9 | Moving tallies stay exact | held | Record, 1,668 |
| RK10 | A first scan outlives its call | not checked | No time |
| RK11 | `LatestRows` | held | Record, 734; Medley, 1,358 |
| WN1 | Each window is exact | held | Record, 199; Medley, 3,849 |
| WN2 | Windows share a snapshot | held | Record, 199 |
| WN3 | One order for all windows | held | Record, 586; Medley, 3,849 |
| CA1 | Local calendars | held | Record, 420 |
| CA2 | Odd midnights end the call | held | Directed, 3 |
| CA3 | Named zones | held | Directed, 27 |
| IX1 | Indexes change no answer | held | Record, 4,092 |
| IX2 | Indexes are used | held | Record, 206 |
| IX3 | Indexes change while serving | held | Record, 25 |
| IX4 | Spoilt key files change nothing | held | Directed, 12 |
| IX5 | Key files go before writes are refused | not checked | No time |
| RF1 | `TallyVia` is exact | held | Record, 674; Medley, 5,320 |
| RF2 | Labels are fresh | held | Record, 674; Medley, 5,320 |
| RF3 | Labels and rows share a snapshot | held | Record, 2,439 |
| RF4 | Conflicting labels end the call | held | Directed, 6. Not the size |
| Q1 | A query is a call | held | Record, 8,692 |
| Q2 | DuckDB's meaning | held | Directed, 180 |
| Q3 | Other statements get 400 | held | Directed, 9 |
| Q4 | Exact arithmetic | held | Directed, 6 |
| Q5 | Division | held | Directed, 3 |
| Q6 | Order of nulls and ties | held | Record, 695 |
| Q7 | Times and weeks | held | Record, 83 |
| Q8 | A query needs only `read` | held | Directed, 12 |
| Q9 | Too many groups give `budget` | held | Directed, 2 |
| Q10 | Long lists | held | Directed, 3 |
| Q11 | Queries reuse slices | held | Record, 2,454 |
| LD1 | A bad row stores nothing | held | Directed, 3 |
| LD2 | Loads can be repeated | held | Record, 869 |
| LD3 | Pieces change no value | not checked | No time |
| LD4 | Folders and prefixes | held | Directed, 6. Only a folder |
| LD5 | Proposed schemas | held | Directed, 2 |
| LD6 | Order under `--on-conflict` | held | Directed, 6 |
| LD7 | Grown files add only new rows | held | Record, 753 |
| LD8 | Records outlive rows | held | Record, 969 |
| LD9 | Doubtful files are refused | held | Directed, 2. One changed file |
| LD10 | Rotated logs | held | Record, 191. The README lists open cases that were not run |
| LD11 | Edited files | held | Record, 116. Calls still count a half-corrected file, which is known |
| LD12 | `--resend` | held | Record, 116 |
| LD13 | Deleting a file's rows | held | Record, 116 |
| LD14 | Listing and forgetting sources | held | Directed, 2. Only the list |
| LD15 | Adopting old tables | not checked | No time |
| LD16 | Changed options are refused | held | Earlier bugs' scripts only: a copy under other options, and half a value |
| LD17 | Forms of values | not checked | No time |
| LD18 | Parquet is exact | held | Directed, 3. Only the product's own export |
| LD19 | Bodies without a key | held | Record, 116 |
| LD20 | A dropped table ends a load | held | Record, 67 |
| VD1 | Deletes keep their versions | held | Record, 30,024 |
| VD2 | Versioned deletions | held | Record, 30,024 |
| VD3 | Deletions without a version | held | Record, 1,052 |
| VD4 | Those versions are durable | held | Record, 535 |
| VD5 | Missing and stale versions | held | Record, 82 |
| FO1 | Each change applies once | held | Record, 66 |
| FO2 | A follower waits out faults | held | Record, 292 |
| FO3 | A second follower takes over | held | Directed, 2 |
| FO4 | Batches are atomic in a partition | not checked | No time |
| FO5 | Bad records | held | Earlier bugs' scripts only: rejected and mended rows |
| FO6 | New columns | held | Earlier bugs' scripts only: new and late columns |
| FO7 | The lag is true | held | Earlier bugs' scripts only: a backlog, and an open transaction |
| FO8 | `--end` | held | Directed, 2. Only a folder |
| PG1 | The table equals PostgreSQL's | held | Earlier bugs' scripts only: migrations and partitions, on PostgreSQL 15. The README lists open cases that were not run |
| PG2 | Unfit tables are refused | not checked | No time |
| PG3 | Moved rows | held | Earlier bugs' scripts only: moved rows and long texts. The README lists open cases that were not run |
| PG4 | Names and the log's order | not checked | No time |
| PG5 | Truncation | held | Earlier bugs' scripts only: other writers' rows |
| PG6 | Gaps stop the follower | held | Earlier bugs' scripts only: a restored database, and a changed publication |
| PG7 | The slot waits for the archive | not checked | No time |
| KF1 | Every message is read | not checked | The earlier script for wide topics is now asked for `--replica-identity`; that for tombstones failed in its set-up |
| KF2 | One row for each message | not checked | No time |
| KF3 | Debezium's envelope | held | Earlier bugs' scripts only: fillers and placeholders, with a mock broker |
| KF4 | Versions across partitions | not checked | The earlier script lacks the `--replica-identity` that 0.8.0 needs, and fails without it |
| KF5 | Lost messages stop the follower | held | Earlier bugs' scripts only: compacted and remade topics, with a mock broker |
| FD1 | A folder's files load once | held | Record, 66 |
| FD2 | Unfinished rows are waited for | held | Record, 66 |
| FD3 | Following after a load | held | Directed, 2 |
| FD4 | Doubtful files stop the follower | not checked | No time |
| EX1 | An export has each row once | held | Record, 104. A row that moves meanwhile, which this promise leaves out, is still missed or doubled |
| EX2 | Unfinished exports are marked | held | Record, 104 |
| EX3 | `load` refuses a broken export | held | Directed, 9 |
| EX4 | `--where` | held | Record, 91 |
| EX5 | Values survive a round trip | held | Directed, 9 |
| EX6 | Spreadsheet formulas are defused | held | Directed, 3 |
| EX7 | Rights, place and modes | held | Directed, 21 |
| AV1 | Start and stop wait for the writes | held | Record, 600 |
| AV2 | The archive stays current | held | Record, 507 |
| AV3 | Nothing waits for the archive | not checked | No time |
| AV4 | The archive's lag is true | held | Earlier bugs' scripts only: the lag across failovers |
| AV5 | It catches up after an outage | held | Record, 3 |
| AV6 | Its damage is found | held | Earlier bugs' scripts only: a damaged head, and a lost module |
| AV7 | A new base makes no break | not checked | No time |
| AV8 | S3 serves as a folder does | held | Earlier bugs' scripts only: backups, loads and purges with a local S3 server |
| AV9 | Encryption | not checked | No time |
| AV10 | Differing keys are refused | not checked | No time |
| PT1 | Restoring to a time | held | Record, 507 |
| PT2 | The restored state is consistent | held | Record, 69 |
| PT3 | Partial writes are completed | held | Record, 1,425 |
| PT4 | The latest state; missing times | held | Record, 626 |
| PT5 | `restore --check` | held | Record, 32 |
| PT6 | Later drops are undone | held | Record, 68 |
| PT7 | Only into an unused cluster | held | Directed, 3 |
| PT8 | Expiry after a restore | held | Earlier bugs' scripts only: restored rows do not expire unasked. In 0.8.0 their expiry waits for a confirmation |
| RP1 | Another number of partitions | held | Record, 541 |
| RP2 | Versions and records carry over | held | Record, 5 |
| RP3 | Keyed writes carry over | held | Record, 159 |
| RP4 | Unfit states are refused | not checked | The earlier script of a cut pipe still meets a refusal; whether anything had changed was not judged |
| UP1 | Releases run side by side | held | Directed, 326 |
| UP2 | Going back before the finish | held | Directed, 165 |
| UP3 | An early finish is refused | held | Directed, 2. Only with an old node |
| UP4 | Levels | held | Directed, 4 |
| UP5 | `status` shows releases | held | Directed, 2 |
| UP6 | Deploys during an upgrade | held | Directed, 4 |
| UP7 | Backups during an upgrade | not checked | No time |
| UP8 | Backups of other levels | not checked | No time |
| UP9 | Services of earlier SDKs | held | Directed, 2 |
| SB1 | Planned successors | not checked | No time |
| SB2 | Standbys of hot partitions | not checked | No time |
| SB3 | A hot partition's node | not checked | No time |
| SB4 | Rehearsals | not checked | No time |
| SB5 | When a returning node leads | not checked | No time |
| SB6 | Planned changes need no election | not checked | No time |
| SB7 | Slow nodes hand over | not checked | No time |
| SB8 | Zones and balance | held | Directed, 2. Only at forming |
| RD1 | When `/readyz` gives 503 | held | Record, 1; Directed, 4 |
| RD2 | A cut-off node is unready | held | Record, 2; Directed, 4 |
| RD3 | Warming is bounded | held | Record, 5; Directed, 12 |
| RD4 | Ready means caught up | held | Record, 5; Directed, 24 |
| RD5 | "All is well" is true | held | Directed, 6 |
| RD6 | Metrics and alerts | not checked | No time |
| RD7 | The console | not checked | No time |
| OV1 | Spikes wait; only the excess is refused | **broken** | New, find 1. A spike on a calm flow did wait its turn |
| OV2 | Writes and calls go on in an overload | held | Directed, 150. Goodput was not measured |
| OV3 | Early retries are held briefly | held | Directed, 209. Only the time |
| OV4 | Dear calls spare cheap ones | held | Directed, 2. Only a looping function |
| OV5 | Stragglers spare quick calls | not checked | No time |
| OV6 | A lost partition spares other writes | **broken** | Known: 9 of 30 keyed writes to a sound partition were refused while another was down |
| OV7 | Large bodies spare writes | not checked | No time |
| OV8 | Too many connections | not checked | No time |
| OV9 | What can never fit gets `budget` | **broken** | New: a call with 16 windows waits for its own memory, and gets a retryable 503 each time |
| OV10 | Limits on clients | held | Directed, 2. Only a long header |
| PK1 | The bundle runs | not checked | No time |
| PK2 | The tutorial works | not checked | No time |
| PK3 | The shipped unit | not checked | No time |
| PK4 | Bad settings are named | held | Directed, 1. Only an unknown setting |

An earlier check, at 48845386, also broke no promise by its records. **Each broken promise came from reading the code and aiming a script at it.** The worst was a regression: a node that caught up could lose a published result.
[The bugs](bugs/README.md) have each find and its state today.

The differential test ran clean on 61 fresh seeds, at 192fa76c and 49e72414: 700,939 answers in 5.4 hours of CPU.

After the last change to the nodes, two further records had no violation: 8,569 answers on five nodes under mixed faults, and 6,681 on 50 nodes with 1,200 partitions under kills, pauses, and empty and old disks.
A cluster of 3032c238 upgraded node by node under load, went back, upgraded again and was restored with every row.
