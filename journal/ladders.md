# Prefix sums for the blocks that windows cut

After [the work on fresh windows](fresh-windows.md), a call of `history` on `share` cost its host 110-117 µs, against a target of 80. Windows without a kept sum took half of that.
The step that was left was a matrix of prefix sums in place of leaves.

**The target is still missed on a busy machine.** In one unchecked run a host had all of 10,000 calls/s on time in each second that we sampled of the last 25, at 82-86 µs. In two checked ones of 60 s,
it had 88% on time at 103 µs and 77% at 125, and no wrong answer. The last also asked the disk ahead for its edges, which took about 2% of the core. All began with stored slices. [The manual](../docs/performance.md) has the figures of an idle machine.

The figures are from a virtual Intel Xeon that other work kept at a load of 50-220 on 32 cores, where one build varied by a third from minute to minute. So we put each change behind a switch that every order drew at random,
and logged each order's CPU time. Both sides of a comparison then share one process and one minute. Switches that did nothing differed by up to 13% in a run of 30 s, and by about 5% in one of 60 s.

## The design

| Option | Verdict |
|---|---|
| One matrix for the host's whole year, as in the prototype | It would take 12 MB for a family and no slices at all. But each correction changes it, minimums do not subtract, and it ends with each change of leaders. Not built |
| A matrix for each leaf, made at a cut | By estimate it takes 400 µs to make and saves 70 at each cut. A leaf is cut every 12 s at best, so it would pay as late as the quarters of leaves did. Not built |
| Matrices in place of all leaves, made and stored by the builder | 2 GB for the 34 tops of a share, and a slower cold start. Rare filters would lose their whole leaves. Not built |
| **A `Ladder` for each block, only for busy families, made in spare time** | Any cut asks for the whole block's, so all are there eight times as soon. No call waits for one, and a saturated host makes none |

The earlier entry said that one floor for any run of a block proves no top under 250,000 rows. That holds for 64 keys. The 256 of the block's own slice include its large single amounts,
and then one floor is about as low as the sum of four leaves' floors. It has to bound the *gains* of the other keys, since a refund later in the block would hide a key that leads in a run.

A ladder does not replace the leaves, so the read path grew by 300 lines.

## What each change gains

Medians in µs for a window without a filter, with about 150-350 windows on each side:

| Rows of the window | Summary | Top of merchants | Top of accounts |
|---|---|---|---|
| Under 131,072 | 379 to 234 | takes no ladder | takes no ladder |
| Under a million | 496 to 242 | 660 to 442 | 1,019 to 565 |
| More | 573 to 359 | 919 to 622 | 1,184 to 865 |

That is about 8% of the host's core. We calculate that the three families' ladders take 120 MB, and some 7 s of CPU to make.

| Further change | By itself |
|---|---|
| Batches of 64 rows go through the `Spill` if the slices are abridged. Short edges had fallen below its threshold of 1,024, and all their keys went into the table | Long tops of accounts fell from 747 µs to 635, and those of merchants from 549 to 494 |
| The small blocks that a load leaves between full ones join the groups. We had believed that a small block is soon merged, but each partition kept 18 of them for good, and a year's window read them all | A long window read 4,000 rows for a summary and 8,000 for a top, in place of 15,600 and 19,300. Its time fell from 1.4-1.5 times that of a window of two million rows to 1.1-1.2 times |
| A threshold that never repeats gets a day's sheets after 8 wishes, and not 32 | We estimate that half of such calls over a day now take sheets. Each of the others scans for 1.3-2.3 ms. The memory was not measured |
| A second try for contenders takes the ladders that list them, and reads the other cuts | Such a try had taken 4-5 ms to make leaves again. It now takes about 3 |

## What did not help

| Tried | Result |
|---|---|
| **Compiling by a profile:** clang's instrumented one, for `shard`, `rows`, `partial`, `sandbox` and `wire`, trained on this very mix | With both hosts at once on one core, 2-4% less in three spans of 8 s, and 5-7% with the folders swapped. We had expected a fifth. So the flat profile is misses of data, and not cold code |
| The program's code in huge pages | From 1% less to 9% more, in four spans |
| One scan thread on a core, in place of up to three that take turns | 1-3% more, in three spans |
| Ladders for the most popular filter too, which has a twentieth of the windows | About 1% of the core, for twice the memory. Their making still took 8% of it 75 s after a start. The bar is now a twelfth |
| Ladders for tops of 52,000 to 131,072 rows | Their floors were too high so often that the family counted as flat, and then windows of up to 262,144 rows were tallied whole |
| Ladders for tops of merchants of up to 262,144 rows, which we used at first | 34 of 73 needed a second try, and their mean was 1,500 µs, against about 800 with leaves. The medians above had hidden that. Beyond that size it was 8 of 172. Such tops now take leaves, and among hosts up to twice that size, which is a guess from their margin |
| 42 keys on the shortlist of a window of over a million rows | 25 µs of 600, which is within the noise |
| Doing without the `Shortlist`, to save its 170 lines | No loss without a filter. With one, long tops rose from 620 and 737 µs to 792 and 924, so it stays |

## What is left

A summary with ladders reads 4,000 rows, and still takes 200-320 µs. Each of its eight cuts costs some 25 µs, nearly all in misses: three reads from the page cache, the block's maps and dictionaries, and the ladder.
At [their measured costs](fresh-windows.md#the-roofline), 24 reads and an estimated 300 misses make a roofline of about 130 µs. Only fewer cuts would lower that, and so only fewer partitions on a host.

| Part, at 7,000 calls/s | Share of the host's time |
|---|---|
| Windows without a kept sum, with their guests | 40% |
| Kept sums, and the answers of all sliced orders | 19% |
| Lists of keys | 15% |
| The loop | 13% |
| Making ladders, which ends | 8% |

Leaves have since been held to a sixth of the store. Reading their records back takes another 5% at 10,000 calls/s.

## One merchant

Class J took 182 µs. Half of that goes with the number of key files that a window covers, which is about twelve over the four partitions.

| Change | Reason |
|---|---|
| The files of an index have 64 blocks, and not 32 | A year is 20 files in place of 43. To make one takes twice the memory, so small nodes keep the old size |
| A busy key's span is cut into pieces of four blocks only once it has a dead row | Before, its year was 250 look-ups of kept sums, and those look-ups took 10% of the core |
| The three tables of such a look-up are fetched together | Each missed the CPU's cache |

They were not timed apart. With both hosts at once on one core, at 2,200 calls/s each and with their files in memory, the new build took 176, 169 and 171 µs where the old took 194, 188 and 192.
In the span before those it took 229 against 192, and we did not find why. It also had a quarter of an hour's other changes. **J was not run at its target of 10,000 calls/s.**
Files of 128 blocks would save about as much again, by estimate, but take up to 600 MB to make.

## Checking them

A family of the differential test seldom has enough windows to want ladders. So we ran it once on a build in which every family does: 733 cuts took a ladder, and none of 8,571 answers was wrong.
The simulator and the random tests of slices reach them as they are.
