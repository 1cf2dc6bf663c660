# The differential test

## The problem

100,000 simulator seeds and every fault run passed over wrong answers that the first outside trials met. Both run one service on one
shape of data, chosen so that an answer shows which versions of rows it counted. Neither had totals that overflow a tally's dense table,
keys with only nulls, calls on warm caches after a restore, or a table that is created again under a live service.

## Real processes, or the simulator

Only real processes were built. The simulator is a program of its own, with its service compiled in, so it can neither take a drawn service
nor be pointed at a released build. Those two needs decided it, and the rates were not compared.

The price is compiling: about 11 s to build a seed's service and 6 s to deploy it, and 6 s again at each restore, on a busy 32-core
machine. With 12 tables to a seed that was half of the time, so a seed now has 40. A seed of 12 tables that was pinned to one core, with its
nodes and compilers, checked 4,825 answers in 94 s. A seed repeats its requests exactly, but not the nodes' timers.

## What it finds in dd4aff7

These are the eight seeds of `./dev test differential`, of which seven fail. Times run from the start of the seed and include compiling,
on a machine with more than two busy threads for each core.

| Fault | First seen | Also in seeds |
|---|---|---|
| A guest's dense sums lay inside its heap | seed 6, table 2, after 35 s | 2, 5, 8 |
| Caches missed restored rows | seed 7, table 8, after 51 s | 1, 3, 5 |
| A filtered column of another scale was not checked | seed 1, table 9, after 71 s | 3 |
| Keys without a value ranked first | seed 2, table 1, after 33 s | |

Failures were assigned to faults by their stage and history. To check the first row, seeds 5 and 6 ran again on dd4aff7 with only that fix to
its SDK, and passed. Earlier versions of the generator also met the encoded comma that split a list.

## What else it found

**New disks lost the services.** The first run wiped three nodes in turn, each once `status` said that all was well. After that no backup could
be made: "no reachable node has the artifact". A new disk fetched the live native code at once, but the `.wasm` files and earlier versions only after
5 s and then once a minute. A replica of the catalog now fetches them as soon as they are listed, and is not `ready` before.
`DeployTest.EveryVersionSurvivesNewDisksThatAreReadyInTurn` fails without that.

**Two faults in [slices](slices.md#what-went-wrong), within the first six core-hours on them.** Seed 20008 got a wrong `LocalTop` by `Min`, and seeds 20001 and 260000 a 504 that no retry ended.
Seeds 120000, 220000 and 30009 gave up waiting for a healthy cluster. In the first of them the audit had caught the same ranking and demoted the stage; the other two were not examined.
All six pass since de5530f.

## What the first long run found

412 seeds at 0e5b63b and f719cdb checked 6.1 M answers in about 67 core-hours, idle tails included. No answer with status 200 was wrong. Four seeds failed, and one machine never reported.

### Sketches took memory for the distance between their values

Seeds 2001014, 2019003, 2022000 and 2037026 got `422 budget/memory`, each with an `ApproxQuantiles<double>` for each of many keys. The SDK's counters held every bucket from the lowest
that was touched to the highest, so 1e-300 and 1e300 took 2 MiB. `Sum<double>` and `Histogram` use the same counters. The hosts' partials and `ApproxDistinct` were sparse already, and an array is as large as its author declares.

A sum outside the dense run is now listed, until enough additions have paid for a run that reaches it. A hash table and pages of buckets were not built: both add a step to every ordinary addition.
These are nanoseconds a value in the sandbox, with reading the entries once, as the best of nine on a busy machine. Ordinary values are log-normal over ten powers of two.

| Measure | Keys | Values | Before | After |
|---|---|---|---|---|
| Quantiles of integers | 1 | 4 M | 4.5 | 4.1 |
| Quantiles of doubles | 1 | 4 M | 5.1 | 4.6 |
| | 256 | 65,536 | 29 | 27 |
| | 4,096 | 16,384 | 254 | 48 |
| The same, spread over 520 powers of ten | 1 | 1,000 | 320 | 76 |
| | 1 | 4 M | 7.1 | 9.6 |
| `Sum<double>` | 1 | 4 M | 8.0 | 7.7 |
| | 4,096 | 16,384 | 19 | 21 |
| `Histogram` | 1 | 4 M | 4.3 | 4.0 |
| | 4,096 | 16,384 | 22 | 25 |

A first version passed the amount to the slow path, and `Sum<double>` measured about 10% slower. The slow path now returns the cell. All four seeds pass since 4d2a377.

### Dear calls kept one another from finishing

Seed 2019003 also got a `504` that no retry ended, on five nodes that shared one core. Each call took 1.4 s to fill its memory, and six were sent at once with deadlines of 5 s.
That was a fault of its own, for any function that runs long. Every door lets one call in, the partitions of dear orders took turns on a host, and an order ran for whatever time its wait had left it.

The table has the share of the hosts' time that went into answers, in the simulator with every order made dear. It had six hosts and five doors. An order took 200 ms on each host, give or take 15% a partition, and the deadline was 800 ms.

| Host's rule | 3 clients | 6 clients | 12 clients | 8 calls/s | 20 calls/s |
|---|---|---|---|---|---|
| As it was | 95% | 6% | 0% | 33% | 6% |
| A started order goes first | 97% | 29% | 12% | 49% | 26% |
| That, and the newest order goes next | 86% | 60% | 42% | 65% | 37% |
| That, and an order with less than twice the last one's cost left is refused at once (cd5a6ec) | 73% | 39% | 19% | 54% | 25% |
| The same, but it waits for its deadline | 82% | 50% | 37% | 61% | 42% |
| **The same, with 1.5 times the cost** | 97% | 62% | 38% | 67% | 47% |

Refusing at once passed the test of one host, and gave one answer in 32 s on five real ones. The retry came while the other hosts still held the first order, and nothing cancels an order.

Real orders also spend 60 ms on a trial before they become dear, at a higher priority than the dear ones. A flow whose orders are all dear now mostly skips it, as handlers do.
Five real nodes, each on its own core of a busy machine, gave these answers in two runs of 16 s. A lone call took about 0.6 s, and the deadline was 2 s.

| | 6 clients | 12 clients |
|---|---|---|
| As it was | 0, 0 | 1, 0 |
| With the last rule above | 10, 20 | 10, 15 |
| And without the trials | 30, 28 | 30, 29 |

Five nodes that are each told of two cores and share one, with a service of the earlier SDK, are still at the edge: six calls ended within 18 s in two runs of the last code, but not within 40 s
in a run before the trials were skipped.
Hosts still choose apart, so some of their work is for calls that another has passed over. A rank that all hosts share would mend that, but orders carry none.

Four fifths of that seed's time went into page faults, so large instances were grown by huge pages (d889bae). On five nodes a warm call fell from 1.35 s to 0.4 s, but the first rose from 2.3 s to 4.3 s, and a lone guest
of 200 MiB took 0.23 s either way. The virtual machine probably hands free huge pages back to its host. A first call could then pass `cpu_ms` where it had not before, so this was removed.

### The machine that never reported

It ran seeds from 2020000 one at a time, and the test printed nothing before its end. On one core, the first five pass in 554, 583, 878, 716 and 608 s, and no step of the two slowest took over 65 s. So it was
probably only slow, though its own state was not kept. Each seed's outcome is now printed at once, a timed run ends its seeds after their current step, and a seed that is overdue fails with what it waits for.
A run of 14 minutes on six busy cores ended 26 s after its time.

## The later long runs

| Commit | Seeds | Answers | CPU, hours | Outcome |
|---|---|---|---|---|
| ba91036, ended after 20 minutes | 109 | | | 6 failed, none with a wrong `200`. All came from [the new making of slices](one-pass.md#what-went-wrong) |
| 1ec22f7 | 530 | 6.9 M | 40.5 | clean |
| e54a3e7 | 140 | 1.8 M | 11.3 | clean |

Two of the six seeds were run again after the fixes, and passed. The other four were not, as the generator had changed.

## Where the test itself was too weak

| Miss | How we knew | Mended by |
|---|---|---|
| Large tallies were rare. The heap's fault needs some hundreds of nearby keys in one invocation | it showed in one seed of 16, with 24 tables each | a column that mostly holds many ids, and larger tables |
| Rows never expired under a warm cache, because setting and lifting the retention both ended the caches | a planted bug that ignored expiries passed 44 of them | a horizon that reaches the last rows a second after it is set; the bug then failed 3 seeds of 8 |
| 44% of the answers were those of no rows | a count, which the test still prints | drawing such a question again; now 28% |
| The audit of reuse publishes the plain answer when a cache is wrong | reading it | failing on `reuse_differences_total` and `broken_assertions_total` |

A second planted bug, which took a row at exactly the latest time for a new one, failed one seed of eight. With counters added for the occasion,
ten seeds made 3,001 top-K rounds and 1,245 shuffles.

The model repeats the hash and estimator of `ApproxDistinct`, because a tolerance of a few percent would hide a deleted row that still counts.
For the same reason it checks a quantile's bracket and rank, which are exact.

## What it does not draw

Writes to the second table that race calls, two tables whose partition columns have different names, arrays of measures, clusters of more than about ten nodes, tables of more than 140,000 rows, cuts of the network, and pauses
long enough for an idle cache to end. A call that races a write is checked only if the write has one row; after larger ones, the next calls are.

## Three seeds that failed when the declared rankings were first drawn

| Seed | Symptom | Cause | Mended by |
|---|---|---|---|
| 9103 | A `key` stage listed keys that no row had | The drawn service kept `std::string_view`s of cells in a loop over `distinct()`. Those cells were `std::string`s that died with the loop, while the same line in a loop over the `Group` is right | `all()`, `distinct()` and `only()` give views that last until the function returns |
| 9114, 9135 | A `503` for as long as a node was away | A reference table was over `call_bytes`. With a stand-in leader, the coordinator takes every such refusal for one that may pass | The size of the labels no longer counts headers, so it is the same whoever leads, and its refusal is final |

We first suspected tuple keys, ties and the shuffle, since the first difference was a neighbouring key. The second had control characters in a key, which only freed memory explains.
Strictly, the service was at fault. But a rule with an exception that the compiler does not report is a trap, so we changed the SDK and left the test as it was.

## Fresh seeds while the hosts' read path was rewritten

| Seeds | Answers | CPU, hours | Outcome |
|---|---|---|---|
| 20000-20017 | 203,592 | 1.60 | clean |
| 21000-21016 | 169,453 | 1.45 | 21001: a `503` for as long as a node was away. The winners of a ranking were over `call_bytes`. What a contest spends no longer counts against its shuffle, so that refusal is now the same whoever leads, and final |
| 22000-22015 | 169,988 | 1.39 | 22002 and 22005: a `504` for ever. In 22002 a worker [spun in the change log](whole-tallies.md#what-went-wrong). 22005 had the same symptom, and did not repeat |
| 24000-24007, with all those fixes | 27,217 | 0.21 | Two seeds ended, both clean. The other six were stopped after 15 minutes, and are not counted |

None gave a wrong `200`. At bf2fd4cd, seeds 50000 to 50055 checked 469,564 answers in 4.7 hours of CPU, and none was wrong. One seed's deploy timed out at a machine load of 460.
That version still had the wrong answer of the next section, which nothing drew.
At 28574ebb, 85 fresh seeds from 140000, 141000 and 142000 checked 721,567 answers in 5.7 hours of CPU. None was wrong, and no seed failed. About ten more were stopped to free the machine, and are not counted.

## Windows with filters of their own

A drawn window only cut the order column. It may now have filters too, most often `==` or `in` on an indexed column. The first three seeds found a wrong answer that had been on the main branch since the running tallies.
To read only a partition's rows in memory, a scan was opened as usual and its blocks were struck off. With such a filter it went on through the index, so the rows of blocks counted twice.
No checked answer of seed 61000 differed. The hosts' comparison with plain runs caught it, and `CompositeRun.AWindowOnAnIndexedColumnCountsEachRowOnce` fails without the fix.

## Whether rankings meet the hard values

We ran the generator and the model alone for 100 seeds, with tables of 300 rows, and counted the rankings that had each case among their winners and the first loser.

| Form | Rankings | Ties | Nulls | Negative scores | Zero denominators |
|---|---|---|---|---|---|
| One measure | 625 | 312 | 247 | 100 | |
| A difference | 421 | 235 | 197 | 93 | |
| A ratio | 617 | 376 | 241 | 65 | 174 |
| Lowest first | 636 | 370 | 237 | 89 | 80 |
| A condition | 677 | 362 | 262 | 83 | 88 |
| Groups | 386 | 214 | 206 | 61 | 94 |
| Pages | 233 | 175 | 89 | 37 | 43 |
| Several windows | 667 | 373 | 276 | 102 | 109 |

The simulator restarts, kills and pauses a leader that is probed, one that merges a slice and one whose slice is fetched. Its service has two windows, a difference, a ratio with a condition and the lowest sums.
It also has rankings within groups, sums by label and the latest rows.

## SQL and lexicons

The test missed [a `key` function's wrong groups after two rankings](bugs/lexicon-splits-the-groups-of-a-key-function.md): it sent no SQL, and reached no lexicon. Every seed now mixes in rankings in SQL, from a generator of their own.
Seeds that end in 0 or 9 also have a string for their partition key, ids that come and go, blocks of 17,000 rows, and some tables of 140,000.

Smaller blocks did not catch it: those of up to 16,384 rows are kept whole while the cache has room. Nor did rankings that were drawn freely. So each table of such a seed begins with a ranking by a mean over windows that grow
into the past, and then a call of every `key` function.

Both fixes were reverted in one scratch build of 91e52552:

| Reverted | Generator | Outcome |
|---|---|---|
| 3be2becc, the lexicon | this one, one table a seed | Seed 9 failed twice of two: its only replica stopped answering at the first `key` calls. A probe showed the array outgrown. It passes with the fix, and is now in CI. Seeds 0, 10 and 20 did not catch it |
| 2725e98b, names in `ORDER BY` and quoted constants | `test_random_queries`, against DuckDB | Both of CI's seeds failed within 3 s, on a quoted time beside a date and on an alias that hides a column |

The fixes of quotients and of negative zeros were not reverted.

| Fresh seeds | Answers | CPU, hours | Outcome |
|---|---|---|---|
| 480008-480011, each ended after 11 minutes | 42,386 | 0.30 | clean |
| Against DuckDB: 48000-48059, and 48000-48009 with a failover | 25,800 queries | 0.04 as `time` counted it, which may lack the nodes' | clean |

That is far from the five core-hours that are wanted, and none of it ran under AddressSanitizer.
