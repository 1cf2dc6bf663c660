# The promises during the fixes of 0.8.0

The core tester, a model that wrote none of the product, checked the promises of 0.7.0's manual at 48845386. It recorded clients in eight runs of 120 to 150 s, on seeds 7701 to 7708, under kills, pauses, cut links,
moves, power cuts, full disks and rescues, and added directed cases. "Held" means only that no check saw a violation, and a check may cover a part of a promise.

The records broke no promise. One flagged loads and followers that stop after a rescue has lost rows, which they are meant to do. **Each broken promise came from reading the code and aiming a script at it.**
The worst was a regression: a node that caught up could lose a published result. [The bugs](bugs/README.md) have each find and its state.

| Id | Promise | Verdict |
|---|---|---|
| D1 | A write that got `200` is still in effect after any minority of each of its partitions' replicas has failed, for a while or for good. | held |
| D2 | A write that got `200` is still in effect after all nodes lose power or reboot at once. | held |
| D3 | A node that returns on an empty folder, an old copy of its folder, or its original folder after a copy has run elsewhere, takes back no acknowledged write, result or change. | held |
| D4 | Damaged bytes on a disk never reach a function, a read or the decision of a write, and are repaired from a peer without an operator. | held in one case |
| D5 | Adding, draining and replacing nodes loses nothing, whatever single fault strikes during the move. | held |
| D6 | On another node's folder, or on its own at another machine or path, a node changes nothing and exits with status 2. | held |
| D7 | `folder release` and `folder adopt` move a node with its data, and the released original starts no more. | held |
| D8 | After a reboot, a cluster's only disk serves nothing until `folder vouch`, unless its node is `standalone`, which serves unasked and takes no other node. | held in one case |
| D9 | After a lost majority, one `declare-lost` that names all lost nodes lets the groups go on with all that the surviving disk holds, and loses nothing if half of the voters are left. | held |
| D10 | `declare-lost` is refused if any node can reach a disk that it names, and a node that returns on a disk without which a group has gone on exits with status 2. | held in one case |
| D11 | A node gives up a file that it cannot read only once the others show a leader and a sound majority for every group without it. | held in one case |
| D12 | A replica whose committed entries a leader contradicts takes no further part, keeps its files and is named in `status`, and a fork of a minority sets no sound replica aside. | not checked |
| F1 | A call counts every write that was acknowledged before the call's key was first sent. | held |
| F2 | A read of one key's rows shows every write, and every column, that was acknowledged before it was sent, and says `more` if it left rows out. | held |
| F3 | What one answer has shown is never missing from an answer that is first asked for later. | held |
| F4 | An answer shows no row that no client has sent, and none before it was sent. | held |
| O1 | Every answer under one idempotency key has the same status, content type, body, call id and artifact, through any node, and after any deploy, failover or restart. | **broken** |
| O2 | A call id names at most one result, and is never used for another call. | **broken** |
| O3 | Another method, path, query or body under a used key gets `422`. | held |
| O4 | A result is kept for at least `result_retention`; after that its key gets the result or `410` for at least `tombstone_retention`, and never runs again. | **broken** |
| O5 | A key is scoped to its service and principal, and only that principal and admins can read or erase its result. | held |
| O6 | A retry of a call that still runs waits for that result, a replay is marked `Idempotent-Replayed`, and each request without a key is a new call. | held in one case |
| K1 | A published result counts each partition that the plan touches exactly once, read by its current, fenced leader. | held |
| K2 | A receipt lists each touched partition once, with the node that led it in that epoch. | held |
| K3 | A call that cannot be complete gets a typed refusal (`deadline`, `budget` or `unavailable`) and never a partial answer. | held |
| K4 | A top-K list is exact for the rows that the call counted, with negative values, and ties go to the smaller key. | held |
| K5 | Answers from slices, sheets, kept sums, pages and key files equal those of a plain scan, after late rows, replaces, updates, deletes and expiry of any age. | held |
| K6 | Sums are exact (floats are rounded once) or refused, merging does not depend on order, and a partial that passes a cap ends the call with `budget` and is never trimmed. | held |
| K7 | The handler, partition functions and reducer of a call all come from the artifact in `Tallyhost-Artifact`. | held |
| K8 | All tables of a stage are read from one snapshot of each partition, and `Group` and `Groups` give each key's rows in `order_by` order. | held |
| K10 | An answer above 1 MiB is stored and replayed whole, with no piece of another run. | held |
| K11 | A call that passes a cap only because of a failover, an absent node or a forecast runs again in a way that fits, or gets `503`, and never `budget`. | held |
| S1 | When a leader changes in the middle of a call, a stale leader's partial is never counted beside or in place of the new leader's, with or without relays. | held |
| S2 | Cold starts, deploys and retry storms do not multiply load: the excess waits or is refused with `503 overloaded`, what is answered is exact, and service returns when the storm ends. | held |
| S3 | Partials from many partitions under skewed data neither collide on keys nor overflow silently: the answer is exact or the refusal is `budget`. | held |
| S4 | For a call, only partials and the labels of reference tables cross the network, within the caps, and never the rows that were scanned for them. | flagged, and not explained |
| S5 | The brief's load, 2,000 calls a second over 50 to 1,200 partitions, is answered within 800 ms. | not checked |
| W1 | A write is atomic within each partition. | held |
| W2 | A write or delete that is repeated under its key, through any node, to the same table and within `result_retention` of the key's last use, changes nothing and gives its first counts. | held |
| W3 | Another body or other options under a write's key get `422` and store nothing. | held |
| W4 | The counts of a write (`inserted`, `duplicates`, `replaced`, `skipped`, `updated`, `stale`, `deleted`, `missing`) are the true ones. | held |
| W5 | A body with a bad row stores nothing; a conflict or a missing row stores nothing in its partition, and the other partitions store their share. | held |
| W6 | An update changes only the columns that it has, in one step, so racing updates of different columns both take effect. | held |
| W7 | While a row exists in a table with `version_by`, every write that changes it raises that column, and an older one is counted as `stale`. | held |
| W8 | Setting, changing or removing `version_by`, or adding a column, holds for every write sent after the `200`, through any node. | held |
| W9 | A row that was deleted, replaced or updated is hidden from every later read and never comes back by itself. | held |
| W10 | A write that has waited past its deadline is not applied: what the first call or read after that deadline lacks never appears. | held |
| W11 | A loaded value is stored exactly or refused, and loading the same file again stores no row twice. | held |
| W12 | A write or change without a key gets `504` if it may have lain unread for over a second, and an unread request other than a `GET` is not served once its client has hung up. | held in one case |
| W13 | After a drop and a create, a repeated keyed insert is a new request, and a repeated delete, replace or update gets `422 earlier_table`. | held |
| W14 | A body's rows apply in their order, a replace makes the columns that it leaves out null, and an update inserts a missing row only if it has every column that is not nullable. | held in one case |
| W15 | A write that is too large gets `413`, and stores nothing at all or, for `updated_bytes`, nothing in that partition. | held in one case |
| T1 | No row expires before it is `retention_s` old by most nodes' clocks, nor by an earlier value after the `200` of a change. | held |
| T2 | While most nodes answer, rows older than `retention_s` are dropped within `expire_rows_interval`, and stay dropped. | held |
| T3 | The time by which rows expire never advances faster than the nodes' monotonic clocks, but by `accept-time`, and `status` names a clock that is over 30 s off. | held in one case |
| C1 | A call first sent after the `200` of a deploy or rollback runs that version or a later one, through any node; after the `200` of a removal it runs none. | held |
| C2 | A change of tables, services, access or nodes that is repeated under its key changes nothing and gets its first answer. | held |
| C3 | A change is not recorded later than 20 s after its arrival, or `compile_timeout` more for a deploy, so one that a later look has shown absent never appears. | held |
| C4 | A `GET` of tables, services or principals shows every acknowledged change, or is a `503`. | held |
| C5 | After the `200` of a drop, no call or read sees the table's rows, and a table made again under the name starts empty and keeps what is written to it. | held |
| C6 | A service reads only the tables that it declared, and its code has no clock, randomness, files or network, nor any trace of an earlier invocation. | held |
| C7 | Once a call has run a version of a service, no later call runs an earlier one. | held |
| C8 | A drop erases no row that was acknowledged after the drop's deadline, and a table that cannot be dropped or altered for want of a leader stays open. | held in one case |
| C9 | The same schema again succeeds, one that appends nullable columns or changes retention, `version_by` or `indexes` alters the table, and any other gets `409`. | held |
| C10 | A rollback makes any of a service's last 10 versions live again, as a new version. | held in one case |
| C11 | No principal's changes push another's keys out of the cluster's memory. | not checked |
| X1 | After the `200` of a revocation, a removal of a principal or a loss of a right, no node honours it, but for L7. | held |
| X2 | A revocation that was recorded but not acknowledged holds everywhere within 46 s. | not checked |
| X3 | A token whose creation was acknowledged is accepted by every node until it is revoked; faults never turn it into a `401` or `403`. | **broken** |
| X4 | A request without the right is refused, and row counts are shown only to those who may read the tables. | held |
| X5 | No change leaves the cluster without an admin's token; logs hold no token; only a token's hash is stored. | held |
| X6 | Off loopback, nothing runs without TLS unless asked, and a peer without the secret or of another cluster is refused. | held |
| X7 | Reading a key's rows, exporting, querying and deploying a service that reads a table each need `read` on it, while a service's callers need only `call`. | held in one case |
| X8 | Loading, following and changing the records of sources need `write` on the table, and backups, the archive, restores, purges and changes of nodes need `admin`. | held in one case |
| X9 | The cluster's state and metrics hold no rows or results, and the rows, sizes and loads of partitions are null without `read` on `*`. | held in one case |
| X10 | Each change, and each request that lacks a token or a right, is logged by the node that took it, with who asked and how it ended, and without its query. | held in one case |
| X11 | `principal put` replaces all of a principal's rights, and its keys and results carry over to its new tokens. | held in one case |
| X12 | Calls go on for `token_lease` without a leader of the catalog, and after it a node answers `503` to all but the state, the metrics and `declare-lost`. | state and metrics now get `503` too |
| X13 | Commands and the Python client send no token over `http://` off loopback unless asked, and a node refuses a key or secret that every user can read. | not checked |
| X14 | Certificates and their authority can be renewed by restarts in turn, `certs` replaces no authority or secret, and `status` warns 30 days before an end. | not checked |
| R1 | After the `200` of an erasure, the result's id and key get `410` through every node, and the call never runs again. | **broken** |
| R2 | When `table purge` returns, no node's files hold a row that was deleted, replaced or expired before it began, nor a dropped table or erased result. | **broken** |
| R3 | A running node drops such bytes unasked within three `scrub_interval`s, or two passes of the scrub if those take longer, and a drained node within seconds. | **broken** |
| R4 | A backup holds no row that was deleted before it began. | held |
| R5 | A purge also clears key files, indexes, stored slices, the values that calls filtered by, and what a node had set aside as damaged. | held |
| R6 | After a purge the running archive holds no erased byte and no earlier time, but still restores the present; the purge fails while the archive is out of reach. | held |
| R7 | A purge does not succeed while a node is down, a backup runs or a replica is on the move, and names what it waits for; calls and writes go on meanwhile. | held in one case |
| R8 | A node with a full disk gives up deleted rows too, but deletes no files unless a majority is sound and has room; otherwise the purge fails and names it. | **broken** |
| R9 | Erasing a result also removes the pieces of unfinished attempts at it, and an admin's erasure takes an expired one out of the files. | not checked |
| R10 | A source's record holds no value of a row, and `source forget` with a purge removes its name and hashes. | not checked |
| B1 | A backup that ends well holds every table, service version, principal, row, source's record, write key and result that was acknowledged before it began, even if nodes fail meanwhile. | held |
| B2 | In the restored cluster, a call or write key that was answered before the restored time gets the same answer, and new calls get ids that no restored call has. | held |
| B3 | A backup goes on if a node fails or its disk is full, a restore that is cut short goes on when run again, and until it ends the cluster answers `503 restoring`. | held |
| B4 | A damaged or unfinished backup or archive is refused before anything changes, and its tokens do not work unless `--keep-tokens` is given. | held |
| B5 | A backup is one consistent cut of the whole cluster, at the moment that `restore --check` prints. | held |
| B6 | The cluster keeps serving while several backups run at once, and only its owner can read the folder of a backup or an archive. | not checked |
| E1 | Failing nodes cause only `503`, `504` or no answer, each marked `retryable`; a valid request never gets a final refusal because of a fault. | **broken** |
| E2 | A call is answered or refused by its deadline, and a write by its own. | held |
| V1 | When the faults end, every node serves again and every group has all its replicas, without an operator, but for the two reboots of A5. | held |
| V2 | While only a minority of each group is away, for a while or for good, the cluster serves; a dead node's replicas are made again after `replace_absent_after` without an operator. | **broken** |
| V3 | While a single link is cut, both its ends still serve. | not checked |
| V4 | `drain` ends, also for a node that is dead, and only when the cluster needs nothing of the nodes, services' files included; a new node takes its share by itself. | held |
| V5 | No request, fault of a peer or wrong byte in a file ends a node's process, and `SIGTERM` has it hand over, answer what it has taken and exit with status 0, giving up after 20 s. | held |
| V6 | `status` tells the truth: "ready, with no replica behind" means that another disk may now be lost. | held in one case |
| V7 | Nodes may get new addresses, all at once, if they share a right seed. | held |
| V8 | Full disks refuse with `503 disk_full`, lose nothing acknowledged and still replay answered keys, and service resumes by itself once there is room. | held |
| V9 | Data, stored results, backups and deployed services of every earlier release open in this one after the changelog's steps, and a node stops rather than read a level that it does not know. | not checked |
| V10 | One full node refuses nothing while the other replicas have room, and gets no new replicas. | **broken** |
| V11 | `cluster init`, run again after it was cut short, finishes the same cluster and prints the same token, which it no longer gives once the cluster is in use and no other cluster takes. | held in one case |
| V12 | A node whose id a running node has stops with an error, and a drain that would leave fewer data nodes than replicas drains none. | held in one case |
| M1 | A node keeps its resident memory within `memory`, but for L15. | held |
| M2 | No promise depends on a limit that it does not name, and none but retention and `restore --to` on the time of day. | held in one case |
| M3 | One flow (a principal's calls to one route) that asks too much is refused while the others are not. | held |
| P1 | The Python client and the commands give each call, write and change one key and retry it across the nodes, and the client raises `Unknown`, with the key and rows, when its patience ends. | held |
| P2 | Once an attempt may have reached a node, the Python client raises `Refused` only for a node's verdict on the request itself. | not checked |
| P3 | The Python client needs only the standard library, may be shared by threads and forked processes, and sends a `Decimal` exactly. | not checked |
| P4 | The commands and the Python client take no proxy's own answer for a change that was made, and get `400 path_changed` if a proxy decodes a call's path. | not checked |
| P5 | A command moves on from a node that fails, is frozen or is cut off, and one that fails prints one line and exits with 1, or 2 for wrong usage such as an empty flag. | not checked |
| P6 | Everything works behind the documented nginx set-up, and every answer has `Cache-Control: no-store`. | not checked |
| FN1 | The answer of a `row` stage counts each selected row once, and does not depend on the order or grouping of rows, partitions, hosts and merges. | not checked |
| FN2 | A `row` or `key` function that reads `out`, or writes to anything that outlives its row or key, never gets an answer published. | not checked |
| FN3 | `key` counts once for each partition key with a selected row, and gets all of that key's selected rows in `order_by` order, late arrivals included. | held |
| FN4 | `distinct()` gives each different row of a key once, so distinct counts of partition keys are exact; a second loop, or a second row under `only()`, ends the call. | held |
| FN5 | A `key` with a `Group` for each of several tables runs for every key that has a row in any of them, and a `row` for each table counts each table's rows once. | held |
| FN6 | `partition` counts once for each partition of the plan, even an empty one, and a `Lookup` of another partition's key ends the call. | not checked |
| FN7 | `scan` selects exactly the rows that pass all its filters: `between` leaves out its end, an absent argument passes every row, and a null passes only `is_null()`. | held |
| FN8 | `.keys(list)` selects only those partition keys in every table of the route, a second list narrows the first, an absent `Keys` means all and an empty one none. | held |
| FN9 | `Count`, `Sum`, `Min`, `Max`, `Histogram` and `List` are exact and skip nulls, and a tally lists its keys in ascending order. | held |
| FN10 | `ApproxDistinct` has a standard error of 1.6%, an `ApproxQuantiles` quantile is within 0.8% of the true value, and its `bracket` holds that value. | not checked |
| FN11 | A deploy fails unless each column that is used exists with its type, and a call on a table that was made again differently fails and names the column. | not checked |
| FN12 | `tallyhost test` gives the answers and caps of a cluster for `row` and `key` stages, and neither it nor `build` uses stale code after a source or header has changed. | not checked |
| FN13 | A trap, a stack overflow or a null pointer ends only its call, with `500 function_trapped`; `fail` publishes nothing; a service's own errors are stored and replayed. | held in one case |
| FN14 | A module with another import, a forbidden feature or too much of anything is refused at its deploy with a `400` or `413` that names the cause. | not checked |
| FN15 | Of two routes that match a path, the first serves it, unless the other is a special case of it. | not checked |
| AG1 | A missing, repeated, unknown, ill-typed or ambiguous argument gets a `400` that names it. | held in one case |
| AG2 | A filter or comparison by an `Instant` is exact to the nanosecond, a `Time` refuses finer digits than a microsecond, and both refuse a leap second. | not checked |
| AG3 | A value that enters a key, measure, filter, list or answer stays exact, or the service does not compile, or the call ends with `budget` and `overflow`, as it does for signed overflow in the service's own code. | not checked |
| AG4 | A reducer's plan that filters by an empty optional ends the call, unless it is wrapped in `if_given`. | not checked |
| SL1 | A call that slices, ladders, sheets or kept sums serve is as exact and as fresh as a scan, for any window and threshold. | held |
| SL2 | Calls that differ in their `row` code, its arguments, their table or their filters never get each other's slices. | held |
| SL3 | The slices of a standing family are stored on every replica, and a restart, a failover or a deploy that leaves `row` unchanged finds them there. | not checked |
| SL4 | A file of slices that is old, damaged, cut short or removed at any time changes no answer, and is made again. | not checked |
| SL5 | A deploy that changes `row` has the leaders make its slices before it goes live, and waits for that no longer than three `slicing_patience`s. | not checked |
| SL6 | A call that lacks slices waits or gets `deadline`, and its retry goes on from what was made, so retries end in an answer. | not checked |
| SL7 | A receipt and `--explain` give each partition's true `rows`, its `read_rows` and how it was `served`. | held |
| SL8 | Slices keep within `partial_cache_bytes`, their files take about as much as the table's blocks at most, and none is written unless twice `disk_reserve_bytes` stays free. | not checked |
| SL9 | New questions, a deploy or followed partitions do not push out the slices that repeated calls use, and in full memory the principal that holds the most loses some. | not checked |
| SL10 | With `partial_cache_bytes` at 0, or if making slices meets a cap or an error, a call has the outcome of a scan. | not checked |
| SL11 | With `compare_reuse_one_in` set, reused partials are compared with plain runs, and none differs. | held |
| SL12 | A family is forgotten, with its files, after two hours without a call. | not checked |
| RK1 | A ranking by any one-number measure, highest or lowest first, is exact, and ties go to the smaller key either way. | held |
| RK2 | A ranking by a difference or a fraction of two counts or sums goes by the exact value. | held |
| RK3 | `having` leaves out exactly the keys whose total over all partitions fails it, and an absent argument passes every key. | held |
| RK4 | `per_group` gives each group its own exact ranking, with the groups in ascending order. | held |
| RK5 | `skip(n).keep(k)` lists exactly the `k` keys after the best `n` in each group, so the pages of unchanged data neither overlap nor leave a gap. | held |
| RK6 | A key without a score (a `Min` or `Max` of nothing, or a denominator of zero) comes last in either direction, and a `Sum` of nothing is 0. | held |
| RK7 | A `LocalTop` is exact for partition keys, and any other key ends the call. | held |
| RK8 | A ranking that fits its caps keeps fitting as the cluster grows, unless it names a `Sum<double>` or an `ApproxDistinct`, and a large tally counts once against `call_bytes`. | not checked |
| RK9 | A whole tally that a host keeps and moves with its window stays exact as rows enter, leave or change, also when a key loses its minimum or maximum or a host is lost between rounds. | held |
| RK10 | The first scan of such a ranking goes on for ten seconds after its calls' deadlines, so that a retry finds the tally. | not checked |
| RK11 | `LatestRows` gives exactly the `k` rows with the greatest first column, with ties in the order of the others. | held |
| WN1 | Each of up to 16 `windows`, overlapping or not, has the partial that its filter alone would give. | held |
| WN2 | All windows of a call read one snapshot of each partition. | held |
| WN3 | A tally lists the same keys in all windows, with empty measures where a key has no rows, and a top has one exact order for all, also by `in_window`. | held |
| CA1 | A `CalendarTally` lists each local day, week (from Monday), month, quarter or year that has rows under its first local date, with exactly its rows. | held |
| CA2 | A local midnight that lies between two quarters of an hour ends the call. | not checked |
| CA3 | `NamedZone::exists` is true for `UTC` and the names in `tzdata`, `start_of(first_day(…))` is when the local period began, and only handlers and reducers can use a zone. | not checked |
| IX1 | An index changes no answer: not before it is ready, nor after replaces, updates, deletes or expiry. | held |
| IX2 | A plan without keys that has `==` or a list on an indexed column reads only those rows, with no change of the service. | held |
| IX3 | Up to 8 indexes, none on a `float64`, can be added to or dropped from a full table while it serves. | held |
| IX4 | A damaged or missing key file changes no answer and is made again, so `*.keys.derived` can be removed at any time. | not checked |
| IX5 | Key files and locators are removed before any write is refused for want of room. | not checked |
| RF1 | A `TallyVia` equals the model's sums by label, with null for the keys whose label is null or that the table lacks. | held |
| RF2 | A call has every label that was acknowledged before it, and a key that changes its label takes its past rows along at once. | held |
| RF3 | A partition's labels and rows come from one snapshot. | held |
| RF4 | A key with two different labels, or two columns beyond three quarters of `call_bytes`, ends the call. | not checked |
| Q1 | A query is a call: it sees every acknowledged write, is exact or refused, is replayed under its key, and takes a deadline and a receipt. | held |
| Q2 | A statement of the documented subset has PostgreSQL's grammar and DuckDB's meaning. | not checked |
| Q3 | Anything else, such as a join, a subquery or a list of plain rows, gets a `400` that names it. | held in one case |
| Q4 | Integers and decimals are exact with sums beyond 64 bits, a sum of floats is rounded once, and arithmetic on one row beyond 64 bits gets `budget`. | not checked |
| Q5 | `/` and `avg` give floats, and a division by zero prints as `null`. | not checked |
| Q6 | Nulls sort last in both directions, strings by their bytes, and ties by the columns of `GROUP BY`, with or without `LIMIT` and `OFFSET`. | held |
| Q7 | Times are in UTC unless a constant has an offset, and weeks begin on Monday. | held |
| Q8 | A query needs the right to read its table, and no service, deploy or toolchain. | held in one case |
| Q9 | A query whose groups or distinct pairs pass a cap ends with `budget`, and is never cut short. | not checked |
| Q10 | A statement may have 8 KiB without its constants, so a list after `IN` may be as long as the body allows. | not checked |
| Q11 | Queries reuse slices as `row` functions do, with the same answers as a scan. | held |
| LD1 | A bad row or a damaged file among the files of a `load` stores nothing, and the refusal names the file, line, column and cause. | not checked |
| LD2 | However a load of files, or of a pipe with a `--source`, ends, the same command can be run again, and no row is stored twice. | held |
| LD3 | Where a file is cut into pieces changes no value and no refusal, and the command's memory does not grow with the file. | not checked |
| LD4 | A folder or `s3://` prefix stands for its files with the listed endings, in the order of their names, and `load` says how many it leaves out. | not checked |
| LD5 | `--propose-schema` prints a table that holds every row unchanged, keeps possible codes as strings, and proposes no key that repeats. | not checked |
| LD6 | Under `--on-conflict`, rows apply in their order: `skip` keeps the first of a key, `replace` the last, and `update` changes only the file's columns. | not checked |
| LD7 | In a table without a key, equal lines are separate rows, and a grown file adds exactly its new rows. | held |
| LD8 | A source's record outlives its rows, so no later load brings back those that were deleted, corrected or have expired. | held |
| LD9 | A file that could be two things stores nothing of any file, and the choices are named; its format, compression and line ends do not matter. | not checked |
| LD10 | `rotated` and `other` add all of a file's rows, `copy` only those that it has more, and the options do nothing to other files, so a job that always gives them loses and doubles no row of a rotated log. | held |
| LD11 | `--if-changed=edited` leaves exactly the edited file's rows, and is refused if some of the old ones were deleted or have expired. | held |
| LD12 | `--resend` brings back a file's missing rows under their old numbers, and doubles none. | held |
| LD13 | `table delete --rows` and `--source` delete exactly that file's rows at any size, can be run again after a failure, stop a running load of it, and end by forgetting it. | held |
| LD14 | `source list` shows a position that every partition has acknowledged, and `source forget` removes the record and keeps the rows. | not checked |
| LD15 | A table from before 0.7.0 takes no file until `source adopt`, which refuses a keyed file unless each row is stored under the key that it gets now. | not checked |
| LD16 | A grown file is refused if new options would give its loaded rows other keys, or if its last row was loaded with half of its key. | not checked |
| LD17 | Each listed form of a number, time, boolean, null and layout is read without an option, each doubtful one is refused with the name of its option, and each listed bad one is refused. | not checked |
| LD18 | A Parquet value is stored exactly, by the documented rule for its type, or is refused. | not checked |
| LD19 | In a table without a key, an HTTP body is known by its bytes and its key or `source`: a retry adds nothing, other bodies share no row with it, and the same bytes to `/deletions` delete its rows. | held |
| LD20 | A load, or a write with `Tallyhost-Table-Id`, gets `404` once its table is dropped, and stores nothing in a new table of that name. | held |
| VD1 | For at least `deleted_version_retention` after a row's latest delete, only a greater version makes it again, under any `on_conflict`. | held |
| VD2 | A deletion with a version deletes unless the stored version is greater, when it counts as `stale`, and keeps its version even if the row has not yet come. | held |
| VD3 | A deletion without a version, or by partition key, keeps the stored row's version, and a row that expires leaves none. | held |
| VD4 | The versions of deletes outlast restarts, copies of replicas, purges, backups and restores. | held |
| VD5 | A replace or update without a value for `version_by` gets `400`, a stale update is dropped whole, and a stored null is lower than every version. | held |
| FO1 | Each change of a source applies exactly once and in its order, and the same command goes on from the table's position on any machine, whether it, the source or a node has failed. | held |
| FO2 | A running follower waits by itself while the source or the cluster is away. | held |
| FO3 | A second follower of a source takes over, and the first exits. | not checked |
| FO4 | Each partition applies a batch of changes at once. | not checked |
| FO5 | A record that the table cannot hold stops the command with its position and cause; with `--rejects` it is appended to that file, its row keeps its old values, and the rest go on. | not checked |
| FO6 | A column that is added here before the source has values in it is carried over without a restart of the follower. | not checked |
| FO7 | The lag in `status` and the metrics is the age of the oldest change that the table may lack, grows while no follower runs, and is warned of after a minute. | not checked |
| FO8 | `--end` gives the source up, with PostgreSQL's hold on its log, and keeps the rows. | not checked |
| PG1 | The first copy and the inserts, updates, deletes and truncations after it leave the table equal to PostgreSQL's, also if the copy is cut short, and `status` says *is copying* until it is whole. | not checked |
| PG2 | A table whose keys or replica identity do not fit is refused, with the statement that mends it. | not checked |
| PG3 | An update of the partition key moves the row, which ends under its new key alone with all its values, long texts included. | not checked |
| PG4 | Columns are matched by name, and the order of the log decides, also in a table with `version_by`. | not checked |
| PG5 | `TRUNCATE` empties the table whoever wrote its rows, or is a bad record if the table has another source. | not checked |
| PG6 | If changes may be missing, as after a lost slot or a restore to an earlier time, the command refuses to go on, and `--copy-again` makes the table equal again. | not checked |
| PG7 | With an archive, the slot holds what the archive still lacks, so a cluster that is restored from it loses no change. | not checked |
| KF1 | Every committed message of every partition of a topic, up to 512, is read from the oldest on: an object inserts or replaces its row, and a message without a value deletes it. | not checked |
| KF2 | In a table without a key, each message is exactly one row. | not checked |
| KF3 | Debezium's envelope in JSON, with or without `schema`, inserts, updates, moves or deletes its row, and a log that is repeated ends in the right state. | not checked |
| KF4 | With `version_by`, changes of a row that lie in several partitions or come twice end at the highest version, and a delete without a version that the topic gives no order is a bad record. | not checked |
| KF5 | If messages were dropped unread, or compaction may have removed a delete, the command stops and names the offsets, and goes on only with `--skip-lost`. | not checked |
| FD1 | A folder's files are loaded as they appear, the oldest first, with the new rows of those that grow, each once; a later row replaces an earlier one with its key. | held |
| FD2 | A row or a packed file that its writer has not finished is waited for. | held |
| FD3 | The follower goes on where a `load` has ended, and removing a file removes no rows. | not checked |
| FD4 | A file that could be two things, or a fault of a whole file, stops the follower, even with `--rejects`. | not checked |
| EX1 | An export has every row that was acknowledged before it began and not changed meanwhile, exactly once, even if nodes fail, and the cluster keeps serving. | held |
| EX2 | Until it is whole, its folder has an `UNFINISHED` file that no reader accepts; a whole one has `_export.json` with the schema, the condition and each file's true rows and size. | held |
| EX3 | `load` refuses an export that is unfinished or lacks a file. | not checked |
| EX4 | `--where` selects exactly the rows that SQL would, and any other condition, or a constant that its column cannot hold, is refused by name. | held |
| EX5 | In Parquet, CSV and NDJSON, every value has its documented form, and `load` gives the same rows back. | not checked |
| EX6 | In CSV, text that a spreadsheet would run gets an apostrophe, which `load` takes away, unless `--verbatim` is given. | not checked |
| EX7 | An export needs the right to read the table, goes only into a new or empty place, and only its owner can read its files. | not checked |
| AV1 | `archive start` returns once the first base is whole, and a repeat of it, or `archive stop`, once the archive has all that was acknowledged before. | held |
| AV2 | The cluster keeps the archive current through restarts and failovers, so a lost cluster loses no more than the lag that it showed. | held |
| AV3 | No write or call waits for the archive. | not checked |
| AV4 | `status` and the metric show the true lag, and warn with the cause beyond ten seconds. | not checked |
| AV5 | After an outage the archive catches up from the logs or takes a new base, without an operator, and the times of a break are refused. | held |
| AV6 | A missing or damaged file of a running archive is found, is reported for a day, and leads to a new base if the latest state needs it. | not checked |
| AV7 | A new base for logs that have grown makes no break in the times that can be restored. | not checked |
| AV8 | `s3://` serves wherever a folder does for an archive, a backup, a restore, an export and a load, and no credential reaches the cluster's status, logs or copies. | not checked |
| AV9 | With a key, every file of an archive or a backup is encrypted, and a wrong or missing key or an altered file is refused before anything changes. | not checked |
| AV10 | `archive start` is refused while the running nodes' keys differ, and `status` says whether the archive is encrypted. | not checked |
| PT1 | `restore --to T` gives all that was acknowledged a second or more before `T`, and nothing that was sent a second or more after it, while most clocks were right. | held |
| PT2 | What is restored is a state that the cluster could have had: no result without the rows that it counted, and, within A9, no request without those of the same client that were answered before it. | held |
| PT3 | A write that the restored state has in some partitions only is completed by its retry. | held |
| PT4 | Without `--to` the latest state is restored, and a time that the archive lacks gets a list of those that it has. | held |
| PT5 | `restore --check` needs no cluster, reads all that the time needs, and prints the time and the number of partitions. | held |
| PT6 | A table, service or principal that was dropped after `T` is back, a key first used after `T` runs anew, and `load` goes on from each file's position at `T`. | held |
| PT7 | A restore fills only an unused cluster, whose nodes, replicas and zones may differ. | not checked |
| PT8 | Restored rows expire by the new cluster's time, without `accept-time`, and results and write keys last at least as long as they would have. | not checked |
| RP1 | Into more or fewer partitions, every row and result carries over, and reads of keys, `row` and `key` stages and queries answer as before. | held |
| RP2 | The versions of deletes and the records of sources carry over, so stale rows stay out, and `load` and `follow` go on without losing or doubling a row. | held |
| RP3 | A repeated keyed write gets its first counts, one that was stored in part stores the rest, and one that had met a conflict gets `409`. | held |
| RP4 | A state with rows beyond a source's saved position, a backup from before 0.7.0, or keys from before 0.3.0 are refused before anything changes. | not checked |
| UP1 | From 0.7.0 on, neighbouring releases run side by side, and the cluster serves with all its guarantees while its nodes are upgraded in turn. | not checked |
| UP2 | Until `upgrade finish`, the old program can be put back on any node, and nothing is lost. | not checked |
| UP3 | `upgrade finish` needs an admin, and is refused while a node that is not dead runs the old program or does not answer. | not checked |
| UP4 | Only `upgrade finish` raises the level, and a program that is too old or too new for a folder or a cluster exits with status 2 and says which. | not checked |
| UP5 | `status` shows each node's release and names those still on the old one, and a new cluster starts at the newest level that all its nodes know. | not checked |
| UP6 | During an upgrade, services answer and deploys work, but for one that needs a newer guest ABI, which is refused. | not checked |
| UP7 | During an upgrade, either release's command takes and restores a backup, and the archive goes on without a break or a new base. | not checked |
| UP8 | A backup or an archive of an earlier level is restored, and one of a later level than the program's or the cluster's is refused before anything changes. | not checked |
| UP9 | `status` names each live service of an earlier SDK, which goes on answering, or gets `needs_rebuild` where a node can tell that it would be wrong. | not checked |
| SB1 | When a host stops or fails, its partitions go to planned successors, which differ among them, and the host of a very hot partition inherits nothing. | not checked |
| SB2 | From five hosts on, a partition with more than a host's share of the work has a follower that leads nothing and takes it over, unless that would add over 15% to the busiest host. | not checked |
| SB3 | The node of a very hot partition leads nothing else, and measured load moves leaders only under the listed conditions, without copying rows. | not checked |
| SB4 | A successor rehearses a sample of its leader's orders, drops the results, and stops while it is over 75% busy. | not checked |
| SB5 | A returning node leads again only once it has caught up, loaded the services and, unless it was stopped on request, been steady for `steady_after`; one on an empty disk only once it has all its groups. | not checked |
| SB6 | Planned changes of leader, and stalls shorter than `suspect_after`, cause no election. | not checked |
| SB7 | A node that lags or keeps being stopped hands over its leaderships, and a lagging one is named in `status` and leads again after 30 s of keeping up. | not checked |
| SB8 | No zone holds more of a group than it must, and nodes end up within one replica of each other, zones permitting. | not checked |
| RD1 | `/readyz` gives `503` while a node joins, catches up, leaves or has no lease on its tokens, and during a restore; `/healthz` answers while it is alive; neither needs a token. | held |
| RD2 | `/readyz` gives `503` within two seconds of a node's being cut off, and `200` again once it is not. | held |
| RD3 | Warming up keeps a node unready for `slicing_patience` at most. | held |
| RD4 | Once a restarted node's `/readyz` gives `200`, it has caught up, and the next node may be stopped. | held |
| RD5 | `status` says "All is well" only if every group has all its replicas, sound and current, names anything less with its remedy, and exits with 1 if a group has no leader that can serve. | **broken** |
| RD6 | Each documented metric exists and counts what it is said to, and each shipped alert rule fires on its condition. | not checked |
| RD7 | The console changes nothing, loads nothing from elsewhere, and dims and dates its figures when its node stops answering. | not checked |
| OV1 | A short spike waits its turn, and calls that cannot finish by their deadlines are refused at once with `503 overloaded` and `Retry-After`. | not checked |
| OV2 | Under an overload by clients that heed `Retry-After`, the cluster keeps its goodput, and writes and consensus go on. | not checked |
| OV3 | A retry before its `Retry-After` gives way to new calls, and is held no longer than a second or its deadline. | not checked |
| OV4 | A function that loops or takes much memory, a long scan, a large answer or many reads of results do not make cheap calls miss. | not checked |
| OV5 | Calls that wait for a cold host or a lost partition do not get their route's quick calls, or its calls with long lists of keys, refused. | not checked |
| OV6 | Too many writes are refused at once with `503 overloaded`, and writes that wait for a partition that is down do not shut out those to others. | not checked |
| OV7 | Large bodies of one flow do not shut out writes, nor do loads shut out calls. | not checked |
| OV8 | Beyond `http_connections`, further connections get one answer each, so health checks and writes pass a storm, and idle ones are closed after `slow_client_grace`. | not checked |
| OV9 | A scan that finds no memory by its deadline gets `503 no_memory`, and a function that could never fit gets `budget`. | not checked |
| OV10 | A request beyond a limit on clients gets that limit's documented status and reason. | not checked |
| PK1 | The bundle runs from any folder of a plain Debian 12, and the tarball for nodes serves without `toolchain/` and `parquet/`. | not checked |
| PK2 | The commands and routes of the README, the tutorial and the recipes work as written, and print what is shown. | not checked |
| PK3 | The shipped settings and unit run a node that keeps its boot memory, and is restarted after any exit but status 2. | not checked |
| PK4 | An unknown setting or a bad value stops a node with the file and line, flags override the file, and `--show-config` prints every limit as it would apply. | not checked |
