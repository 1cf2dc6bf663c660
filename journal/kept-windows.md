# Kept windows

## The problem

With stored sums a trailing summary cost a host about 70 µs and a top 125 to 160, however many such calls were queued. [Local tuning](waiting-for-memory.md) had taken only a sixth off, since each call touched the same 50 to 150 KB again.
But of the wide calls of `history`, nine in ten ask for nearly a window that the host has just added up: between two calls for "the last 30 days", a few rows have entered and a few have left.
0.8.0 had used that. We had dropped it with the slices, as something that "serves only traffic that comes back", and that was our wrong guess: dashboards do come back.

## Method

`share` on a 32-core AMD EPYC virtual machine at a load of 40 to 130. Two hosts ran at the same time on neighbouring cores. Figures are from `perf record -e cpu-clock` over 6 s, in single runs.
One build on both cores differed by up to a tenth, so a change's gain is given in its own functions' samples. Answers were checked in a run of 10 s beside most profiles of the mix, and none was wrong.

## The options

| Option | For | Against |
|---|---|---|
| Run a wave's calls together | Keeps nothing | 20 calls fall on 306 pairs of a family and a length, so they share little but rows. Not built |
| Keep a window while its partitions' layouts last | No journal | Corrections change a host's layouts three times a second, and most families are asked less often. Not built |
| Prefix sums at cuts | A day's end is the next one's start | 365 cuts against 429 calendar windows gain nothing, and a minimum cannot be subtracted. Not built |
| One piece for a partition's newest blocks, dead rows and memory table | Helps any window | By a rough reading of the profile those are 35 of the 420 µs of a window that lies anywhere, and a moved window reads none of them. Not built |
| Keep windows on the host's timeline, as running tallies are | It exists | It answers from a later moment, knows no partition's own rows, and reads whole columns for each correction, waiting for the disk. Not built |
| **Keep each window's cells with its positions in the journals, and move them** | Exact for any fenced version, earlier ones too. The more calls, the fewer rows each | Memory, and a host that gains or loses a partition starts again |

Nothing depends on lengths or on a calendar. A window is moved if its ends pass fewer rows than a first reading has at its edges.

## Each change by itself

One build with kept windows off and on, in µs of `SumRunner::read` for a call of that class:

| | F at 3,000/s | G at 3,000/s | H at 2,000/s, after 15 s | I at 800/s |
|---|---|---|---|---|
| Off | 69 | 124 | 228 | 520 |
| On | 32 | 42 | 74 | 521 |

The whole host, with its loop and writes, took 163 and 111 for F, 199 and 121 for G, 359 and 218 for H, and 760 and 779 for I. In the mix 86 to 88% of the wide subrequests were moved, and on a host of 300 machines with a month of rows 89%.
With sixty times the writes, at 1,500 calls/s, 61% were, and the host cost what it had before: 517 µs for both builds.

The further changes, in µs for each call of the mix at 3,000/s:

| Change | Found by | Gain |
|---|---|---|
| A partition keeps a sorted copy of the rows around each sliding end, for all filters and functions | A move searched 16 blocks, whose lines had left the CPU's cache. Class F alone hid this: there a move took 13 µs, and in the mix 40 | Moves took 14.8 in place of 19.8 |
| A search in that copy starts where the last one ended, and its columns are fetched ahead | Its fences were three more misses in a row | 9.5 in place of 11.3 |
| A family's few sliding windows lie beside its tree | Taking a window was five misses of the tree | 1.9 in place of 3.2 |
| Rows and records at a cut are cached at its third use, and not its second | One in eight of the cuts that fall anywhere met an earlier one by chance | Fetching edges took 7.2 in place of 10.4 |
| A window whose ends another family has had outlives one that lies anywhere | Those filled half of the room | 88.5% moved in place of 88.0 after two minutes. It should grow with time, which we did not measure |
| A minimum or maximum that a leaving row equals is searched for in the stored sums | Round amounts tie all the time, and each tie cost a move and then a first reading | Not timed: the benchmark has few ties |

## What failed

- **A vector search of the memory table, and one search in place of two in a small block,** showed no gain in the mix. Its time was misses, and not instructions. They stay for class F alone, where they were a tenth of a move. We did not time that again.
- We expected the third use to free 256 MiB. The row cache is simply full at its 384 MiB, either way.
- An empty window whose ends had passed each other subtracted the rows between them twice. An assertion sent it to a scan, so no answer was wrong. We found it by reading.
- Trails [held memory that nobody counted](bugs/idle-trail-holds-written-rows.md).

The seeded comparison with scans fails with each of six faults that we planted: ignoring removed rows, unknown changes, dead rows in a block or in a copy, an outdated copy, and the memory table in a search for a peak.

## What is left

| µs for each call of the mix, after two minutes | |
|---|---|
| First readings, which are 12% of the wide subrequests: class I, and the first call of a family for a calendar window | 22 |
| Their open buckets, which a large cluster seldom needs | 7 |
| Moves | 10 |
| Naming the family, counting demand, covers, taking the window and the reply | 10 |

A move has no large part left. It touches about a hundred lines that the other calls have pushed out, and starts the function once.

**A host that loses a partition adds up all its windows again.** On 300 machines a change of a host's partitions cost it 100 to 400 ms of CPU at once, of which we do not know the windows' part.
Windows kept for each partition would not have that cost, but a top would then add up four sets of cells in each call. Not built.

**A window that lies anywhere costs what it did,** about 420 µs with a warm page cache and without open buckets. It has eight cuts, and each reads the order column, two or three other columns and a record. Those reads take 150 µs in the kernel, in misses that cannot overlap.

| Idea | Why not |
|---|---|
| Mapping the files | It would save about 100 µs, but an evicted page would block the only worker |
| A byte a row in memory that locates a cut without the order column | About 55 µs, or under 3 for each call of the mix, for 130 MB and a pass over that column |
| A file with each strip's columns side by side | Two reads for a cut in place of five, and so also far fewer of the disk. It is a second copy of the rows, or a new format of blocks. This is the next thing to try |
