# The cost of one order with keys

Class A is 60% of the calls and only 3.9 times the best peer. On 300 hosts it is also some 160 orders a call, of one to three keys each.
Figures are from a shared Zen 5 virtual machine at a load of 10 to 45 on 32 cores. One core's speed moved by 30% between runs, so
`keyed_bench` ran both versions at once on the same core. Before is release 0.2.0.

## Where it went

On 12 nodes with one replica and `day`, at 2,000 calls/s beside the writes, a call took 2.85 ms. The loops had 42% and the scan threads a third:

| Scan threads | µs a call |
|---|---|
| Finding 280 keys' rows, nearly all of it waiting on a prefetch instruction | 290 |
| The guest | 195 |
| Copying and filtering | 85 |
| The kernel | 70 |
| Resetting 12 instances | 40 |
| Reading the clock after each partition | 20 |
| Some hundred functions of under 10 µs | 200 |

With whales the guest had over half. A third of that was three passes over the amounts: for the minimum, for the maximum, and to see that a sum
cannot overflow. Wasm has two 64-bit lanes and no minimum for them.

## What changed

- **A chunk carries the extremes of its 64-bit columns**, which the host finds in 0.05 ns a row. All three passes become a comparison.
  They use header fields that only strings had used, so either side may lack them. At first every chunk had them, which cost a top of merchants
  2% for nothing. Now the first chunk does, and later ones only while the guest marks the header.
- **A reset skips pages that were never written.** The first 256 KiB start read-only, and the first write to a page opens it for good. A summary
  dirties 15 of its 32 pages. Testing pages for zeros needs no signals, but reads as much as a wipe writes; it was not built. A guest could
  split its memory into many mappings, so all pages open once the locked ones form over eight runs.
- **Fewer switches and allocations.** A small partial left the guest in some 25 calls of `output`, and now in one. `new` cuts from a static
  block before it turns to `malloc`. A scan's short lists are inline, and joined partitions share one reading of the clock.
- **Long varints are made and read a word at a time.** A random id takes nine or ten bytes, and is encoded and decoded at least twice.
- **Hot loops of the SDK are functions of 32 rows.** Inside a loop, clang gives each Wasm load its own 32-bit addition; from an argument, it uses the load's offset.

| | Before | After |
|---|---|---|
| `invocation_bench`, an empty invocation, µs | 1.06 | 0.58 |
| `risk_bench`, the guest, µs: a summary of 50 rows | 2.5 | 1.6 |
| Of 250,000 rows | 267 | 189 |
| A top of accounts of 250,000 rows | 559 | 527 |
| A handler with 1,000 accounts | 36 | 22 |
| `keyed_bench`, µs an order, median of three: 12 hosts | 32.9 | 28.9 |
| With whales | 149 | 114 |
| 300 hosts | 6.7 | 5.8 |
| With account skew 0.6: 12 hosts; whales; 300 hosts | 18.5; 20.6; 5.2 | 17.8; 18.9; 4.5 |

On the cluster, with the caches off and a ledger that was not tuned on (`--ledger-seed 31337 --account-skew 0.7 --merchant-skew 0.9 --late-share 0.05`),
three runs of 5 s each in turn on seven cores:

| µs a call | Scan threads before | After | All threads before | After |
|---|---|---|---|---|
| A, 1,500 calls/s | 612, 734, 624 | 579, 591, 576 | 2,484, 2,764, 2,319 | 2,237, 2,277, 2,261 |
| Whales, 700 calls/s | 1,459, 1,214, 1,052 | 1,056, 992, 824 | 4,989, 4,211, 3,845 | 3,825, 3,610, 3,289 |
| The mix, 300 calls/s | 5,914, 5,161, 5,391 | 4,912, 5,551, 4,912 | 10,608, 9,740, 9,897 | 10,160, 10,135, 8,981 |

The mix's gain is within the noise of these runs.

## Wide scans

Two changes came of profiling the mix with the caches off. Each was timed in one process, in turn with the code before it, over 100 partitions an order.

- **The search for a window's start.** A block's first hour holds only its few late rows, so interpolation kept guessing too high. The first probe
  now gives the density of the rows above it, and the next guess follows that. A wide summary fell from 1.72 to 1.61 ns a row.
- **The screen of a local top** tests 32 rows into a mask before it moves any. A top of accounts fell from 4.8 to 4.5 ns a row, with its scan.

The cluster's figures above lack the first. With it, and with other changes of the same days outside the scan, at a load of 70 to 110:

| µs a call | Scan threads before | After | All threads before | After |
|---|---|---|---|---|
| The mix, runs of 10 s | 5,441, 5,306, 5,458 | 4,853, 4,670, 4,725 | 10,597, 9,904, 10,224 | 9,591, 9,115, 9,334 |
| A | 710, 637, 820 | 637, 633, 752 | 2,292, 2,148, 2,528 | 2,164, 2,214, 2,316 |

## What did not help

| Tried | Result |
|---|---|
| Asking for more of a key's times around the first guess, and for an order's first rows before the reset | within 1% on 300 hosts. In "Cut the fixed cost of an order and the guest's passes over a chunk", and removed |
| Collapsing a running node's heap into huge pages, from 22% to 90% of it | about 8% off class A's scan threads beside the other threads, nothing for B, and a quarter more memory |
| Loading all of a chunk's cells before adding to them, in a top of merchants | 3 to 5% slower, although 70% of that loop's samples wait for the cell |
| Loading eight codes before the first store in a summary; 16 copies of each sum in place of 8 | nothing |
| For wide scans: non-temporal prefetches, twice the lead, chunks of 512 or 1,000 rows | within 2%, and the shortest chunks 8% slower for B. Eight partitions at a time in place of 16 gained 2 to 3%, and was kept |

## Designs that were not built

The look-ups cost what they did: 30 to 55 ns for each page that is first touched, and a key touches some 25. These are estimates from that price.

| Design | Saves, µs a call | Why not |
|---|---|---|
| One flat directory for a partition's blocks, in place of three objects for each | 80 | it would pin blocks that the cache must be able to evict |
| A key's columns side by side | 60 | columns are loaded one by one as scans want them, and room for all would double the cache |
| One key index for all of a partition's blocks | 30 | it would be rebuilt every 256 rows |
| A host's copy of the rows of each popular list | 250 | some 600 MB for the 200 most popular, and it does nothing for a list that is new or for a host with one key of it |

Each but the last is under 3% of a call.
