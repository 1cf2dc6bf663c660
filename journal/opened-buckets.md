# Opening a bucket once

## The problem

A top whose [buckets](watched-keys.md) reach the bar reads its window a second time. What lifts a bucket is nearly always one large payment, and that stays in a sliding window for thousands of calls. Each of them found it anew.

| Where | What it cost | How we knew |
|---|---|---|
| A lone host | Once windows were kept, the second look was the largest item of the mix: 22 µs a call, and about 14 of reads | A profile of `share` |
| A cluster | **18% of the tops over the last hour ran twice,** and each run waits for the slowest host | `top_reruns_total` on four nodes with four hours of the ledger at its true density. Nobody had counted it |
| 300 hosts | Beyond six buckets the second run was on whole tallies, with further rounds of its own | By reading: the bound was 2,048 buckets of all hosts, however few rows they had |

## Method

A 32-core virtual machine at a load of 70 to 130, where all times are half as long again as on an idle one. Two builds ran at the same time on neighbouring cores, and again with the cores swapped.
Times are µs of the scan thread for one call of the `history` mix on `share`, from `perf record -e cpu-clock` over 5 s after a minute at 3,000 calls/s. The kernel's part of a read is not in them. Checked answers were all right.

## Each change by itself

| Change | Gain |
|---|---|
| A kept window keeps the exact sums of its opened keys, and moves them with its rows. Only a bucket that newly reaches the bar needs the window again, and those within an eighth of it come along. The bar counts the opened keys too | At 4,000 calls/s, with it switched off and on: all that follows the adding up took 25.6 and 28.6 against 8.0 and 10.1, and reads of the page cache 23 and 31 against 15 and 17. The whole host took 179 and 199 against 160 and 185 |
| The coordinator keeps a *guess* of the buckets to open, for the same question over nearly the same window. Under 65,536 rows it opens all, since any new row may then lift a bucket. A local top's guess is a floor, so each host finds its own | 1,407 of 7,885 calls ran twice before. After it, 34 of the first 2,048 did, and 2 of the next 4,003. That was class G at 200 calls/s, three times the peak's rate of such calls. Guesses start anew every four minutes there, so by calculation about 0.5% remain at the peak |
| Any number of buckets may be opened if they have about 65,536 rows at most | Shown only by a test with 100 hosts |
| A kept top rests as a record of floating bytes, until rows have changed it three times. Four partitions' accounts take about 7 KB in place of 38. Opened keys far below the bar are dropped | The fresh readings of 5 s fell from 1,353 to 1,214, in one pair. A model of the store gave 93% of class H kept, from 84% |
| A reply that has only the best keys or a sketch is written directly, where it was parsed, ranked again, encoded, decoded and encoded. A lone host keeps no tally for a round that cannot come | Writing the reply went from 3.5 and 3.2 to 1.3 and 1.5 |
| The highest bucket is remembered through a move, the last bar narrows the search for the next, and the loops over buckets are vectors | With the last two, all that follows the adding up went from 13.3 and 14.3 to 10.0 and 10.7 |

A guess must never reach another window. Forecasts are filed under four topics, and an hour's guess under a wider one would have had every host scan a year. It also ends after 32 uses without a renewal, in case it is why calls time out.

Packing rounds a changed bucket up by a sixteenth at most. Without the bound of three, a bucket that gets a small row before each packing would grow without end.

## On 300 machines

One run of 52f2a8cc had the first three changes, a month of rows and the peak of `history`. **About 0.3% of all calls ran twice,** all of them for buckets and none for whole tallies. By calculation it would have been 0.8% without guesses.
Writing tops' replies was 0.7% of one host's profile, and merging first replies 1.5% of a gateway's. That host's kept windows were at their bound of 80 MiB, without packing.

## A borrower's kept windows

Kept windows are of a set of partitions. In that run any change of a host's leaders cost it 100 to 400 ms of CPU at once, and borrowers became the last hosts.

| Option | |
|---|---|
| **A borrowed partition gets a subrequest of its own,** as it already did for queries | The host's own windows keep their name, also when the loan ends, and only one partition is added up anew. It costs a borrower a second subrequest in each wide call, about 25 µs by calculation. So it applies only while an eighth of the partitions at most are away from their preferred leaders |
| Start from the window of a subset, and add the new partition | No second subrequest, but a new way to a wrong sum. Not built |
| A window for each partition | It would serve a lender too, and have every call add four sets of cells. Not built |

The first was built (2e2ceddf), and a test showed that a stand-in's windows survive. **It was taken back untimed,** as two of the simulator's fleet tests missed calls with it: 32 and 17, against none.
That does not show it to be worse. The simulator charges a host for every change of its leaders, so it sees the second subrequest and not the saving. It should be timed on real hosts.
So a borrower and a lender both add up their windows again, unless they have led just those partitions lately.

## Audits after a change of the deciding node

The profiles had another cost of tops. A node that begins to decide the menu repeats every audit 45 s later, and those of countries ran at the priority of calls, since a new filter's sums wait for the verdict.
Surveys took 13% of a host of `share` in those seconds. These filters have their sums, so their audits now wait for spare time. That saves no CPU, and its effect on latency was not timed.

## The limit

A moved top reads a few dozen rows, 9 KB of cells for merchants and 5 KB for accounts. That is 3 µs from a cold core, and choosing and writing its keys now takes about 10.

A top of a window that nobody has asked for makes 31 reads of 1 to 9 KB in four partitions: at each cut a strip of times, a record, and two or three columns. At 3 to 4 µs each, that is about 110 µs before any row is decoded, of about 450 on this busy machine.
The profile of the rest is flat, with nothing over a tenth. Fewer reads need another layout of blocks.

## What failed, and what was not built

| Idea | Why not |
|---|---|
| Remembering sums by the plan's pieces, whose names never go out of date | The scrub rewrites a block a second, which renames its stretch and the crown, and the newest pieces change with each correction. By calculation few calls would have found theirs |
| A partition without watched keys bounds a local top by the steps around its window, and reads no row | On 300 hosts that spares about two thirds of a fresh top of accounts. But the count of matching rows would be wrong, and a sum of zero does not show that a watched key has no rows |
| Hosts tell their outliers unasked | An outlier that wins needs its exact sum from every host, which only a second run or a guess gives |
| Smaller sketches, and a quicker merge | 300 sketches take a coordinator 0.5 ms, or 0.2 cores of the whole cluster at the peak, and a host 2 µs to send. Neither bounds a call |
| Reading a short window's rows in place of two records, which also spares their rounding | With 6,000 more rows allowed, class I took 376 µs against 335 |
| Doing without placed rows, now that windows are kept | 58.6 against 59.9, which is noise. They stay for a host whose partitions have just changed, which has no kept window. That was not timed |
| One pass for both looks at a short fresh window | By calculation 1 µs of the mix, and only for a lone host |

**A wrong guess:** we expected the records to be a top's cost, and meant to narrow them. Adding them was 4% of the profile, and the second look 14%.

## What is left

- A window that lies anywhere has no guess. By calculation 2-3% of such tops run twice, which is a third of what remains. A coordinator could predict few rows from a filter's earlier calls and open all buckets at once, but every host would then read such a window twice.
- The floating bytes of a block's steps are rounded by a share of the prefix, and not of the window. For an hour in the middle of a full block that raises each bucket by about three quarters, which takes the highest close to the bar.
- A guess is each coordinator's own, and ends when the window has moved on by its length.
