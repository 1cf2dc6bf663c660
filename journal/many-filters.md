# Many filters, and flat keys

With a menu of 500 filters, or with equally busy keys, `history` on `share` had a goodput of 0. The aims were 5,000 and 2,000 calls/s after a minute's warm-up. **Both are missed by far.**

All figures are single runs on one core of an Intel Xeon virtual machine, at a load of 20 to 130 on its 32 cores. The answers were not checked unless the text says so.

## The arithmetic

The menu has about 205 amounts, 205 risks, 40 countries and 50 pairs, so three functions make 1,500 families. The slices of their blocks would take 5 GB, and the store has 1.3.
Half of the filtered calls lie beyond the 16 commonest filters, and the rarest family is asked once in seven seconds at 5,000 calls/s.

Sliding windows keep their sums whatever the filter. After two minutes, about 260 filtered windows a second are new, and they may cost 2 ms each.

| Option | By calculation |
|---|---|
| A copy of the rows sorted by each filtered column, with bands | The only one that is independent of the menu. It takes 24 more bytes a row, and does not serve pairs |
| A matrix of 64 leaders by all filters for each block, and buckets of a weaker filter for the other keys | 700 MB. Under the rarest fifth of the filters, single large amounts win, and a month must be scanned. It does nothing for flat keys |
| Only the leaders' rows, scanned by vectors | They are a third of all rows: 20 ms for a year |
| Answering a calendar window for all filters at once | Thirty times cheaper for each sum, but under half of the new windows are such |
| **A grain for each family** | Fits any number of families and any form of partial. Edges grow from 40,000 rows to 300,000 or more |

A family with the grain g takes memory in proportion to 1/g, and time in proportion to g. The best grain within a budget thus goes by the root of a slice's bytes for each use.

## What was built

None of these was timed by itself unless a figure says so.

| Change | Why |
|---|---|
| A coarse family's smallest slices are groups, which are made from rows and patched for dead rows | It needs no slices of blocks |
| Groups end at local minima of a hash | In a skip list, a random moment lies in a group of seven blocks. Now it is 3.4 |
| Chains come from the filters' ranges, and a table gives each row its band | Bitmaps cost each filter a pass over the block, for each function |
| A cut looks only at the keys that have risen above the last floor | A band moves few of 70,000 keys |
| A filter that repeats is made for all functions with a large menu | The rarest family would take minutes to repeat, and then need a pass of its own |
| The pass takes the part at which most errands stand | With the oldest first, each newcomer with an old window led a pass at nearly the full cost |
| A first call makes only slices of up to a million rows, in pieces that stay in the CPU's cache | See [new filters](#new-filters) |
| Stacks in large partitions need 32 wishes | With 4, sheets and their sums took 680 MB of the store. With 32, 150 MB |
| Whole tallies of tops are always coarse, and are made alone | On flat data, a block's shared pass fell from 42-50 ms to 19-21 |
| A family whose tops were flat three times skips its abridged slices for a minute | It saves 1 ms of a 9 ms call |

## Where that leaves a host

**With 500 filters the goodput is still 0.** At 1,000 calls/s from no slices, 83% were on time after a minute, and 82-93% from the 140th second to the 240th. The host stayed 99% busy, and its store was full.
So we think that the trees still overfill it and are made again. Grains 1.75 times as coarse did not help: 5-8% of the calls still ran out of time, and more were refused. That was taken out again.
The cause of that last part is not known. Before this work, 57% of 2,000 calls/s were on time in the first 70 s, and an early version of it had 60-65% in 90 to 100 s.

The pass for 1,100 families takes about 110 ms for a group of 400,000 rows, or 37 s for the year. Its chains hold about 5.7 times the rows by calculation, two fifths of that for the 17 pairs of an amount and a risk.
Copying rows takes 17% of it, adding 14%, sorting into bands 16%, numbering keys 10% and look-ups in the store 14%. Gathering by vectors and remembering where an errand stands came after that profile, and the turns were not measurably quicker.
Running the function once a block should save a fifth. The builder gets under half of the core, and filters keep arriving for a minute, so it makes more than two passes.

A new window of a coarse family takes 3 ms as a summary and 4 to 9 ms as a top, at 8 to 12 ns for each row of its edges. The roofline is 2 to 3 ns: 0.8 to copy 5.6 bytes from the page cache, 0.6 to decode and filter, and 1.3 to tally.
So even a warm host would hold under 2,000 calls/s.

### Flat keys

At 400 calls/s, 92% were on time after 85 s. In the next 40 s at 300 to 600, every summary of all accounts over a sliding window was. After three minutes at 200 calls/s it was 98.2%, and the host was still 89% busy.
**So its goodput is still 0.** The 34 families of whole tallies are made one by one at about 10 ns a row, which comes to 45 s of CPU after 20 s for abridged slices that prove nothing. They then took 870 MB of a full store, so we think that they evicted each other.
They have since been given only the memory that the other families leave, which was not measured. Slices that were made at an earlier, finer grain are not dropped.

A new top takes 8 ms over a day, 20-25 ms over a week, and 25-63 ms over longer windows. The aim needs a tally that is a plain array by key, at 3 ns a row.

One run put the 500 filters on flat data by accident. Of its 2,497 checked answers, 985 in full, none was wrong.

### New filters

| ms, four calls each from an empty page cache | Summary | Top of accounts | Top of merchants | Aim |
|---|---|---|---|---|
| 30 days | 78-202 | 136-252 | 106-196 | 25; 60 |
| A year | 906-2,416 | 1,474-2,482 | 1,143-2,260 | 300; 700 |

That is no measurable gain over [68-121 and 122-192 ms](making-slices.md) on another day. The rows are the cost, and not the number of slices.

### Other variants

| Variant | Offered | Result |
|---|---|---|
| `odd-zone` | 4,000/s for 20 s, after 70 s | 99.3% on time, at 199 µs of the host's CPU |
| `string-ids` | 2,000/s for 85 s, from no slices | 64% on time, and 80% in the end. The store was full, and the process had 2.7 GB. In the seconds after it, saving records took a third of the core |

## The second attempt

These runs had a load of 50 to 150. [Strings](string-keys.md) have an entry of their own.

### Grains that flipped

Past 128 standing families, the estimate of their memory tripled. Those with leaves turned coarse, and were made again once the crowd had gone. We found that by reading, and never showed that it was what a [real host](year-on-fifty.md) had met.
A grain now settles after 30 s, keeps its leaves, and is stored in its recipe.

### The plateau of 500 filters

A trace of every order and pass showed four causes.

| Cause | Figure | State |
|---|---|---|
| A turn had 2 ms to add up groups, however many errands it had | 1,500 families need about 10 s of that | Now 50 µs for each errand. That alone did not show in the calls on time |
| The pass | 90-120 ms for a group and 1,100 families. Adding rows takes 36%, summaries 30%, sorting 16% and look-ups 8-19%. The roofline is about 50 ms | Left |
| The builder gets 32-45% of the core, whatever its weight | Its turns count as long, so calls run on a second thread, and the kernel shares evenly | Left. By calculation, a larger share would miss more calls in all |
| Late families | Rare filters keep arriving for minutes, and a family in a pass of 30 to 150 costs three to eight times as much | Left |

At 1,000 calls/s, waiting ended after about 200 s, and new windows then took 0.59 of the core: 3-4 ms for a day, and 4-13 ms for the 0.6 to 1.3 million rows at the edges of a longer one.
At 500 calls/s, 96.2% were on time in the fourth minute and 99.2% in the fifth. In the sixth, 82% of 1,000/s were. Of the fourth minute's run, 2,580 answers were checked in full, and none was wrong.
By then the store was full, and slices were made again. In the traced run, the trees took 990 MB for a budget of 700. **The goodput is still 0.**
We restarted that host with grains 1.4 times as coarse. From its 100th to its 160th second only 73% of 500 calls/s were on time, on a busier machine. So that was taken out again, and a restart without it was not timed.

A grain for each family cannot reach 5,000 calls/s: even at the roofline of a scan, its edges would take most of the core. What remains is the first option above, a copy of the rows in bands of each filtered column.

### Whole tallies in one array

| Change | Gain |
|---|---|
| `WholeSum`: a key's sum and count share 64 bits, and close integers need no table | With the next, a new top takes 3-4 ms over a day, 11-14 over a week and 18-27 over more. It was 8, 20-25 and 25-63 |
| Their slices hold no keys, and only atoms have any | 5 bytes a key in place of 9 |
| A family that is flat over a million rows makes no more abridged slices | They took 20 s. All files of slices now take 60 MB |

A host is warm after 70 to 80 s. Then it had 100% of 600 and of 800 calls/s on time in every sampled second, 98.9% of 1,200 and 92.7% of 1,600. The minute after a warm-up of 60 s had 98.3% of 600/s,
with 2,580 answers checked in full and none wrong. **The target of 2,000 is missed.**

A row costs 5 to 7 ns, of which reading and decoding take half, and the roofline is 3. A long window of merchants has four million rows at its edges, because each partition needs its own megabyte for each atom.
Slices of the whole host would cut that by 2.5, but be lost at each change of its partitions, and serve no receipts. One pass for all 34 families should make them 1.6 times as fast. Neither was built.

### New filters again

With the files in memory, 30 days take 50-78 ms as a summary and 66-127 ms as a top, and a year 0.65-0.92 and 0.8-1.4 s. **All four targets are missed.** Of the 7.7 ns for a row, reading and checking take 1.5, decoding 1.2, copying the rows that pass 0.7, and the spill 1.8.

| Tried | Result | Kept |
|---|---|---|
| A stricter threshold's slice, and only the rows in between | A fifth less on a warm host: 46-57 ms for 65-77, and 87-109 for 100-116. Every row is still read and decoded | No. The history has it, as "Try to make a new threshold's slices from a stricter one's" |
| `WholeSum` in place of the spill | No difference in two turns | No |
| The row cache, if the table fits it | On 24 million rows, later filters take 108 ms for 152-166 as a summary, 220-240 for 377 as a top of accounts, and 148 for 224-241 of merchants. The first takes 250 for 155 | Yes |

### Random ids

These are of 87a2ec45. The host had 65% of 5,000 calls/s on time at a load near 150, with no wrong answer among 2,523, and 41.9 bytes of disk a row.

| The host's µs for a row, in bodies of 1; of 100 | New | Replaced |
|---|---|---|
| Ascending ids, just after a start, on the flat ledger | 271; 6.2 | 583; 50 |
| Random ids, just after a start | 860; 29 | 969; 71 |
| Random ids, 30 s later, while slices were being made | 1,674; 37 | 1,106; 118 |

So a random key costs 3.2 to 4.7 times an ascending one after a restart. **The target of twice is missed,** and was not profiled.

## Wrong guesses

- **That a long edge would cost 3 ns a row.** The design rests on it, and it costs three times that. The profile is flat: reading 19%, decoding 17%, the spill 28%.
- **That the pass would take 14 s.** We had counted its rows, but not that each access misses the second cache.
- **That summaries could keep their leaves,** being small. With the store's 320 bytes an entry they took 370 MB.
- **That a family covers only its own windows.** The builder makes each for the longest of any, so the trees took 1,160 MB for a budget of 870, and were made again without end.
- Only families with leaves rode along in a pass, so at first no coarse one did.
- **That the spill was what made a new top dear.** One addition to an array in its place gained nothing.
