# Short windows from flat sums

**The problem.** [The stored tree](stored-tree.md#recent) made a wide order of `recent` 1.5 times as dear as the table copies had been. For 20,000 calls/s on 28 cores, a host of 100 partitions has about 60 µs for
such an order, and it took 150 to 230. Half of the orders have a threshold that never repeats, and all start at a random microsecond.

Figures are from `order_bench` on an Intel Xeon virtual machine at a load of 50 to 130, where a plain scan takes 33 to 36 ms a call. Each is one run.

## Where the time went

The profile was flat, in µs for a mean order at 8,000 wide calls a second. It read 3,000 rows without a filter and 7,500 with a threshold.

| Reading rows | Hashing and adding slices | Finding sheets, runs and patches | Making slices | Moving kept sums | Cutting, judging and disclosing |
|---|---|---|---|---|---|
| 33 | 17 | 19 | 13 | 31 | 20 |

## Options

A host sees each pair of a function and a filtered column only 330 times a second. So whatever is kept must be cheap to *make* as well as to read, and that ruled most ideas out on paper.

| Option | By arithmetic |
|---|---|
| Tune what there was | About 75 µs. Finer steps read fewer rows, but a top's slice costs 25 µs to make and would be used four times |
| Kept sums for a grid of starts and thresholds | Each of 1,000 points is used every three seconds, and by then lacks 5,000 new rows |
| Prefix sums over time and threshold at once | Three terms an order, but rows read times points kept is constant. For 1,500 rows a host needs 2 GB |
| Keep what each row emitted, and run no function | 1 ns a row, but a function does not say which row an entry came from |
| **Flat prefix sums over blocks in powers of two** | Seven to ten terms and about 1,500 rows. A step costs one copy to make. Chosen |

## What was built

| Part | Why |
|---|---|
| A *roster* gives a family's usual keys fixed cells, and a top's other keys share 1,024 buckets of gains | Sums add and subtract as vectors, and the bound does not grow with the number of terms, as a sum of floors does |
| A cell has one sheet by time. *Blocks* of it are sorted by the filtered column when they keep being wanted | They share its position on the timeline, so a cell needs one patch however many blocks are read, and no partition is visited again |
| Changes are sorted into two small sheets beside it (a *stack*), which have blocks and sums of their own | The newest cell changes 200 times a second. Its base now lasts about eight seconds |
| A top takes the nearest step, and subtracts | Half the rows. Minimums and maximums cannot, and take the steps inside |
| Slices of runs stay, as the second choice | Flat and weakly skewed tops, sketches and tallies of many keys fit no roster. A record by the number of rows stops hopeless tries |

The stored tree had dropped rosters, as a stored slice must need nothing beside itself. These sums are never stored, so that reason does not hold for them.

## What each step gained

| ms a call on 12 hosts, at 8,000 wide calls a second | Mean | Summary: no filter; amount | Top of merchants: no filter; amount; country |
|---|---|---|---|
| Before (two hosts played) | 1.79 | 0.74; 2.02 | 1.29; 3.81; 2.68 |
| Stacks, blocks, rosters and step sums, which need each other (the same) | 1.36 | 0.52; 1.33 | 0.98; 2.59; 3.35 |
| Few keys summed by vectors; fences counted and not bisected; a local top lists nothing below its floor; no slices under 8,192 rows (four hosts) | 1.12 | 0.45; 1.02 | 0.86; 2.17; 3.11 |

Rows read fell from 3,000 to 450 without a filter, and from 7,500 to 2,300 for a summary with a threshold.

One part at a time was then switched off, in six runs side by side with four hosts played.

| Without | Mean | Where it shows |
|---|---|---|
| Nothing | 1.09 | |
| The two small sheets of a stack, so that changes bring a new base | 3.45 | Every filter, about fourfold. Blocks are too dear to make without them |
| Rosters and step sums | 1.68 | Twice the time without a filter, and 1.5 to 2 times with a threshold. **Tops by country were a fifth quicker,** so they now skip the roster |
| Summing few keys by vectors | 1.19 | Summaries with a threshold: 1.3 against 1.0 |
| Reading all rows of a top under 8,192 | 1.12 | The later rounds of tops by country: 1.05 and 0.53 against 0.64 and 0.37 |
| The nearest step, with subtraction | 1.10 | Nowhere, though it was meant to halve a top's rows at the steps |

Counting the fences and the shorter list of a local top were not timed apart.

Both builds also ran side by side, from a cold start. In brackets is the share of a plain scan, by which they compare with the table copies' figures from another day.

| ms a call | Table copies | Before | After |
|---|---|---|---|
| 12 hosts, 800 wide calls a second, 8,000 calls | (6.4%) | 3.27 (8.7%) | 2.30 (6.1%) |
| 300 hosts, 4,000 a second, 20 played | (55%) | 21.9 (46%) | 18.4 (38%) |
| 12 hosts, skews 0.5 and 0.8, 4,000 a second, four played | | 3.91 | 3.48 |

So the regression has gone, and at high rates an order costs about 90 µs. **That misses the 60.** Under the weak skew, tops of accounts cost a third more than before: they try the roster, and then visit more and smaller sheets.

## On twelve real nodes

`day` on 12 nodes with `--cores 2`, which shared 28 cores of an AMD EPYC virtual machine. Its host was very busy: in the two runs its CPUs waited 1,212 and 427 s, beside 1,772 and 1,252 s of running. Each line is 5 s after a warm-up of seconds,
and only the last had its answers checked, with none wrong.

| Offered | On time | CPU a call offered, µs: all; scans; loops |
|---|---|---|
| 8,000 of class A | all | 2,424; 1,389; 656 |
| 6,000 of B | all | 2,585; 987; 924 |
| 3,000 of C; of D | all; 99.99% | 4,243; 1,704; 1,597 and 5,817; 2,674; 1,640 |
| The mix, seconds after a start: 4,000; 8,000; 20,000 | 74%; 49%; 17% | 4,192 at 4,000 |
| The mix, warm: 8,000 | 51% | 2,247; 1,065; 642 |

**The target of 20,000 calls/s is missed by more than half.** It allows 1,400 µs a call. Lists of keys alone take that in scans, and they are 60% of the mix. The loops take about four cores at any rate, for 20,000 rows a second that are
nearly as many entries of logs. With 18 of 28 cores busy the cluster was already refusing, so the busiest node was the limit, or the machine's host.

## Wrong guesses

- **That rows and terms were the cost.** They fell to a third, and the time only to 0.6. A summary by country reads 300 rows and still takes 69 µs: each of ten pieces is a chain of about fifteen misses of the
  CPU's caches, from the store's map to the rows. The estimate had been 35 µs.
- **That three hosts stand for twelve.** With few hosts the last winner is nearer to each host's floor, and whole tallies for later rounds took a fifth of all CPU, before and after. On twelve they take a twentieth.
- **That a family which runs late is better scanned.** Twelve nodes on five cores never recovered: attempts were late because the cores were full, their families rested, and scans filled the cores further. An attempt now
  counts only if it had half of the order's time.
- A second reader found that a filter's string was looked up before the sheets were made, in which it may get its code. Those rows would have been left out. It is now looked up afterwards.

## What is left

- A top by a rare value gained nothing. Its winners are single large amounts, so it reads all its rows, and a third of such calls need a second round.
- A later round makes a whole tally, at 40 ns a row, even to look up a few keys. Two passes, through many buckets and then through the fullest, would take about 6.
- Blocks and step sums could hang from their stack, which would save two look-ups in the store for each piece.
