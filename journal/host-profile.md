# What a call costs one host

A call cost a one-core host 552 µs in 0.6.0, of which a profile gave 103 to bookkeeping, allocation, instances, hand-offs and the network. The plan for that
part was one task a wave and an arena. Figures here are CPU time on an Intel Xeon virtual machine that other work kept at a load of 50 to 190, one run each.

## The bookkeeping was not the cost

On a ledger of 20,000 rows, where little else is left, 3,000 calls/s of `history` cost the host 85 µs a call. The loop had 18 of them.

| On the loop | µs a call |
|---|---|
| For each wave of eight: `sendmsg`, `epoll`, waking a worker, the fence | about 9 |
| Decoding waves and jobs | 1.4 |
| The rest of `ShardHost` and `ReplyBox` | about 3 |
| Finding the family and handing over to the slices | about 3 |

With waves of 150 calls the loop had 10 µs. An arena and one object a wave would save an estimated 0.5 to 1.5 µs, and one task a wave would let a dear order hold up cheap ones. Neither was built.
The time went to what the profiles of the whole `share` showed.

## What each change gained

| Change | Found by | By itself |
|---|---|---|
| A lone host tells 120 keys of a top, as one of 300 does. It told 2,400, which is meant to let a few hosts agree | `Partial::disclose` took 15 of those 85 µs | replies of 239 bytes a call against 408-1,610. Scan threads took 50 and 49 µs against 65 and 47, so it gains only while tallies are whole |
| `IntegerIndex` numbers the keys of tallies | numbering took a quarter of a host that made its slices | see below |
| Compaction sorts apart the blocks that a parallel load has interleaved | an edge of a window cut two or three blocks of each partition | blocks over a time fell from 1.7-2.8 to 1.0-1.2, in 5 s for 30 M rows. The gain for calls was not timed alone |
| `Spill::sift` works by vectors | 7-10% of a host | 2.5 and 2.8 ns a row against 3.4 and 3.8 |
| An integer key gets no `KeyRoom` | the guest's share of a warming host rose from 12% to 36% within a few commits | `risk_bench`: top of accounts 13.8 ns a row against 24.8, of merchants 9.2 against 19.8 |

The last was a regression. The room is for tuple keys, but its constructor stored to the stack for every key, so the function lost its vector loop and had its scratch wiped after each row. No test guards that loop.

### Numbering keys

The guest's table, which the host shared, holds a key and a number in each slot and stores both for every row. The host's now holds only numbers. It looks up 1,024 keys by gathers, which store nothing, and probes only the misses.

| ns a row in a new table, before and after | 256 rows | 16 K | 131 K | 2 M |
|---|---|---|---|---|
| 33,000 random ids, Zipf 0.8 | 7.8, 8.6 | 14.1, 9.0 | 11.4, 6.1 | 7.5, 2.7 |
| 200,000 dense ids, Zipf 1.0 | 8.2, 7.1 | 12.8, 6.9 | 9.3, 4.1 | 6.3, 2.3 |
| A million random ids | 10.8, 8.7 | 18.8, 14.7 | 28.4, 17.0 | 50.3, 26.4 |

A new key still costs about 9 ns. Tables half or twice as full, and growing fourfold, differed by less than the noise.

### Interleaved blocks

| Rule for choosing up to 16 blocks that cover their range 1.5 times | Outcome |
|---|---|
| Neighbours in time | 1.00 blocks over a time, but a block of stragglers was merged again and again: 52 writes a row where the test allows 16 |
| Neighbours by arrival, none wider than half of the range | the choice crept forward through blocks that were sorted already: 2.4 writes a row |
| The same, if the first two and half of all pairs overlap (chosen) | under 1.5 writes a row |

## What is left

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
