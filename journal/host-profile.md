# What a call costs one host

## A true host on stored sums

8646e1e2 ran `true-host` with stored sums on an idle 32-core AMD EPYC virtual machine, at 2,000 calls/s from no sums, unchecked. These are seconds 240 to 260 of one host, by `perf` and the
kernel's counts for each thread. A point of the core is 5 µs a call. The host can have 80.

| Purpose | % of the core | The least | How that was counted |
|---|---|---|---|
| Wide orders, without their reads | 22 | 4 | a prototype's 35 µs an order on mapped files |
| Their reads from the page cache: 38 an order, half of blocks and half of sums | 10 | 2.5 | what `pread` added to that prototype |
| Lists of keys | 6 | 1.5 | 2.3 pages at 2 µs, and 15 µs for a small order |
| New thresholds, which scan up to a day | 3 | 1 | 2 ns a row |
| The loop: 1.8 in `sendmsg` and 1.7 in sleeping and waking | 8 | 3 | 1,200 messages sent or received at 15 µs, and 5 µs an order |
| The log: 133 syncs a second | 2.3 | 1.2 | two of each entry's three syncs, at 105 µs |
| Applying, compaction and the scrub | 1.5 | 0.7 | 170 entries at 20 µs, and 4 MiB checked |
| **The steady work** | **53** | **14** | |
| Making sums and key files | all that was left | | |

The disk gave 615 reads a second. Nearly all misses of calls were edges of blocks. The page cache held 2,050 of 6,493 MB of blocks, 1,179 of 2,179 MB of sums, and 303 of 638 MB of key files.

**Hosts that stay at 75% without calls are making their followers' sums.** That had not ended after 270 s, and took most of 68 points, with key files the rest. Raft, the log, applying and the scrub took 5.6.
So [the earlier runs](cost-of-0.9.md) showed no steady state. Slices were not profiled, so their rise from 62% to 78% stays unexplained.

The rest of this part is about all but the wide orders. Its runs were unchecked, on a machine at a load of 50 to 170, where the same work took 28% and then 41% of a core within a minute. So counts say more than times.
Each change was switched on and off in one program, unless a row says otherwise.

### What each change gained

| Change | Found by | By itself |
|---|---|---|
| A cold key file is fetched in regions of 64 KiB, as blocks and sums were | Lists alone made 7,000 reads after a restart, one page at a time | From an empty page cache on `share`, 800 lists a second had a p99 of 46 and 37 ms in place of 1,041 and 551, with 358 reads a second in place of 1,250. The whole mix at the peak missed 10,385 and 8,606 calls in place of 14,484 and 15,665 |
| So is what an order reads in its last attempt, which waits | Over a quarter of a cold host's reads were these, and their regions were then fetched again | 8,689 and 8,000 misses in place of 9,413 and 9,690 |
| The scrub runs at the lowest priority, and large merges give way after each column | While the scrub rewrote a block a second and made its sums, p99 rose from 55 to 100-130 ms. It ran ahead of scans for 40 ms at a time, and among 300 hosts one always does | **Not established.** Two pairs had a p99 of 90 and 1,090 ms with it, and 325 and 137 without. Other work stalled the disk in the middle two, where writes took over 200 ms |
| A lone core keeps its scans on one thread, until that stalls for 8 ms or waits for the disk | 1,600 switches of scan threads a second | A tenth fewer switches, and the loop takes 8.5% of the core in place of 9.2%. **We had expected half.** Most of those switches came of rehearsals, which went with the slices |
| Open files are closed only once they are removed. All were closed every 10 s | `openat` took 0.2 to 0.5 points | Not timed |
| Key files are made by one scatter of each column, with prefetching. Each block's rows were sorted by key first | By calculation they are 22 s of a new host's core | 40 and 45 ns a row against 49 in `long_list_bench`, in fewer lines |
| A write makes again only the versions of the tables in its group, and looks at no other | Each entry walked all tables four times and copied their versions | 6,000 rows for the 149th and 150th table of 1,200 partitions took 69 and 54 ms against 135 and 117, and 35 against 46 for the second and third. Those were two builds, with files in memory and no checkpoints. That was with groups of 16 ids. Ids are random, so each table had its own, and 60 idle tables in 600 partitions took 27 MiB in place of 12. There are now two groups, and that was not timed. The rest of the gap went with 64 bytes of each idle table |

### What did not help, or was not built

| Idea | Outcome |
|---|---|
| Huge pages for the heap, now that it holds the busy rows and sums | A chain of random loads takes 260 ns in place of 380. But when a running host's heap was collapsed into them, wide orders took 6.4 times the kernel's time for the loop and log, against 6.3 before. Lists did not gain either |
| Mapping the files | A random 2 KiB of 2 GB takes 2.1 µs by `preadv2`, 0.3 to 0.8 from a mapping, and 3.5 when first touched. That would save about 4 points. Not built: a miss could not park its order, a bad sector would be a signal, and mapped pages cannot be given back by advice |
| Tuning lists | An order takes 45 µs: 7 for reading pages, 4 for finding kept sums, 3 each for dead rows and for adding, and no other part over 2.5. All that we could think of came to a seventh of that, or under a point |
| An arena for a wave | The loop spends 12 µs on an order, in some thirty small steps. [As before](#the-bookkeeping-was-not-the-cost), under a point |
| Profile-guided builds | Not tried. The profile is flat enough to gain, but it would have to be made again with each change |
| Larger regions than 64 KiB | The rig caps reads and not bytes, so it would favour them. A disk of 125 MB/s is full already |

### What stands in the way

- **A cold page cache.** A restarted `share` is on time after 8 to 12 s at the peak, in which it reads 1.6 GB at its cap of 3,000 reads. Rows in groups would need fewer.
- **Cache misses, everywhere.** No function of ours has 3% of a host. At its limit, `share` spent 11 points on lists and new thresholds, 8 on the loop, 2 on writes, and 49 on wide orders.
- **Loads are not bound by replicas.** In entries of 83 rows, as 1,200 partitions get them, a row costs a replica 1.1 to 1.2 µs: 0.5 for applying, 0.27 for merges and checkpoints, 0.2 for the loop and 0.16 for the log. So 150,000 rows a second for each host are half of its core. No function of ours has over 4%.
- **Many small tables write many small files.** Past `new_rows_bytes`, a checkpoint syncs a file for each table of each partition. With 30 tables in 1,200 partitions that filled the disk's queue.

## On slices, in 0.6.0

A call cost a one-core host 552 µs in 0.6.0, of which a profile gave 103 to bookkeeping, allocation, instances, hand-offs and the network. The plan for that
part was one task a wave and an arena. Figures here are CPU time on an Intel Xeon virtual machine that other work kept at a load of 50 to 190, one run each.

### The bookkeeping was not the cost

On a ledger of 20,000 rows, where little else is left, 3,000 calls/s of `history` cost the host 85 µs a call. The loop had 18 of them.

| On the loop | µs a call |
|---|---|
| For each wave of eight: `sendmsg`, `epoll`, waking a worker, the fence | about 9 |
| Decoding waves and jobs | 1.4 |
| The rest of `ShardHost` and `ReplyBox` | about 3 |
| Finding the family and handing over to the slices | about 3 |

With waves of 150 calls the loop had 10 µs. An arena and one object a wave would save an estimated 0.5 to 1.5 µs, and one task a wave would let a dear order hold up cheap ones. Neither was built.
The time went to what the profiles of the whole `share` showed.

### What each change gained

| Change | Found by | By itself |
|---|---|---|
| A lone host tells 120 keys of a top, as one of 300 does. It told 2,400, which is meant to let a few hosts agree | `Partial::disclose` took 15 of those 85 µs | replies of 239 bytes a call against 408-1,610. Scan threads took 50 and 49 µs against 65 and 47, so it gains only while tallies are whole |
| `IntegerIndex` numbers the keys of tallies | numbering took a quarter of a host that made its slices | see below |
| Compaction sorts apart the blocks that a parallel load has interleaved | an edge of a window cut two or three blocks of each partition | blocks over a time fell from 1.7-2.8 to 1.0-1.2, in 5 s for 30 M rows. The gain for calls was not timed alone |
| `Spill::sift` works by vectors | 7-10% of a host | 2.5 and 2.8 ns a row against 3.4 and 3.8 |
| An integer key gets no `KeyRoom` | the guest's share of a warming host rose from 12% to 36% within a few commits | `risk_bench`: top of accounts 13.8 ns a row against 24.8, of merchants 9.2 against 19.8 |

The last was a regression. The room is for tuple keys, but its constructor stored to the stack for every key, so the function lost its vector loop and had its scratch wiped after each row. No test guards that loop.

#### Numbering keys

The guest's table, which the host shared, holds a key and a number in each slot and stores both for every row. The host's now holds only numbers. It looks up 1,024 keys by gathers, which store nothing, and probes only the misses.

| ns a row in a new table, before and after | 256 rows | 16 K | 131 K | 2 M |
|---|---|---|---|---|
| 33,000 random ids, Zipf 0.8 | 7.8, 8.6 | 14.1, 9.0 | 11.4, 6.1 | 7.5, 2.7 |
| 200,000 dense ids, Zipf 1.0 | 8.2, 7.1 | 12.8, 6.9 | 9.3, 4.1 | 6.3, 2.3 |
| A million random ids | 10.8, 8.7 | 18.8, 14.7 | 28.4, 17.0 | 50.3, 26.4 |

A new key still costs about 9 ns. Tables half or twice as full, and growing fourfold, differed by less than the noise.

#### Interleaved blocks

| Rule for choosing up to 16 blocks that cover their range 1.5 times | Outcome |
|---|---|
| Neighbours in time | 1.00 blocks over a time, but a block of stragglers was merged again and again: 52 writes a row where the test allows 16 |
| Neighbours by arrival, none wider than half of the range | the choice crept forward through blocks that were sorted already: 2.4 writes a row |
| The same, if the first two and half of all pairs overlap (chosen) | under 1.5 writes a row |

### What is left

A warm `share` at 2,000 calls/s, before the last change above, took about 295 µs a call and read 3,500 rows for each.

| Part | µs a call |
|---|---|
| Reading and decoding the rows of edges, and finding their ends. `pread` and `openat` are 32 of this | about 70 |
| The guest | 35 |
| Adding up rows and slices | 35 |
| The loop, at five calls a wave | 32 |
| Lists of keys | 22 |
| Moving kept windows | 20 |

So 80 µs needs far fewer rows read at the edges of windows that do not repeat, and no amount of bookkeeping gives it. After a cold start the builder is the limit: `share` is not warm after 60 s, and 500 filters are not after 200.
