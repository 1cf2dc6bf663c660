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

**The long run was not clean (open).** 412 seeds at 0e5b63b and f719cdb checked 6.1 M answers in about 67 core-hours, idle tails included. Four seeds failed, and one machine's last seed had not ended.
Seeds 2001014, 2019003, 2022000 and 2037026 got `422 budget/memory` where the model has an answer. Three of them hold an `ApproxQuantiles` of widely spread floats for each of many keys, and a table
of 4,200 rows should not need 256 MiB for that; the fourth was not examined. Only a stage's first difference is printed, so 2001014 and 2022000 ran again printing all 130, and each was that refusal. Seed 2019003, on one core, also
got a `504` that no retry ended. No printed difference had status 200.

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

Joins with `Lookup`, arrays of measures, clusters of more than about ten nodes, tables of more than 100,000 rows, cuts of the network, and pauses
long enough for an idle cache to end. A call that races a write is checked only if the write has one row; after larger ones, the next calls are.
