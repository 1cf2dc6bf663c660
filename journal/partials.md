# Partials and the SDK's tables

## One format for everything

The runtime must merge scalars, arrays, tallies, exact float sums, sketches and per-partition lists, from untrusted bytes, in
any order. A kind of column for each would put float arithmetic and every sketch in the runtime, and in its fuzzing.

Instead the runtime knows integer columns that merge by sum, minimum or maximum, dense or sparse. A float sum is a sparse sum of limbs that
never carry, so its bytes are the same in any grouping, and it takes two or three limbs a key where a fixed accumulator takes about 70.
HyperLogLog is a sparse maximum. A list is a tally of counts keyed by the item. A new sketch needs no change to the runtime.

Caps count a fixed size for each key and value, not encoded bytes: one-byte cells grow sixteenfold when merged, and a cap on the
encoding would depend on how partitions fell on hosts.

## What a row costs

A wide call scans 3 million rows, so each nanosecond a row is 3 ms a call. The figures are from `risk_bench`: ns a row for the
guest, the host's merge and its disclosure, through the real sandbox. Each is the best of four runs on a shared AMD EPYC virtual machine at a load
average near 40, where single runs differed by up to 1.6x.

| Route, partitions x rows | One general index (8ad1bf0) | Tables by kind of key (4d16de3) | With the screen (2fa1cdb) |
|---|---|---|---|
| summary, 100 x 2,500 | 2.34 | 1.32 | 1.29 |
| top-accounts, 100 x 2,500 | 4.76 | 4.13 | 2.68 |
| top-merchants, 100 x 2,500 | 4.56 | 3.28 | 3.24 |
| top-merchants with random 63-bit ids | 14.2 | 7.28 | 7.66 |
| top-accounts, 4 x 2,500 | 5.16 | 6.14 | 5.16 |
| top-merchants, 4 x 2,500 | 5.97 | 6.93 | 7.46 |
| top-merchants, 25 x 500 | 6.53 | 11.7 | 11.9 |

The aims were 1, 3 and 3. The last row is the price of not knowing how many rows will come: the dense table opens after 12,500 rows and
costs about 70 µs. Opening later would move that cost to the wide calls of a small cluster.

- **Slices.** On a cluster, with the scan, a summary by kind took 7.9 ns a row as a loop over rows and 2.1 with slices. So the
  risk service passes slices, and the row loop stays for everything else.
- **Strings** are summed by chunk code, with the count above the sum in one word. One pass first shows that nothing can overflow.
- **Dense keys** get four-byte cells: 0.8 MB for 200,000 merchants, where index, keys and 128-bit sums took 2.2 MB.
- **Partition keys.** A stamped table that is never cleared gained little, as collisions and their mispredictions remained. What helped was
  not comparing keys at all: bound each hash bucket by its positive values, and look closer only if a bucket reaches the running K-th best.
  On a six-node cluster the guest's CPU time went from 1.5-1.7 times the host's to 1.0-1.1.
- **`combine`.** With an instance for each of the 100 partitions, the three routes take 2.6, 14.8 and 13.0 ns a row. It is opt-in because
  a function that reads its partial back would silently change its answer; `tallyhost test` runs both ways and compares.
- **Several outputs on one host** are dear: top-merchants from four instances takes 8.1 ns a row. One instance a call is the fast case.

## Wrong guesses

- The first branch-free index took 5 ns a row. We suspected that speculative store bypass was disabled; a small test showed that it was not. Taking the store whose
  address depended on a loaded slot out of the loop did not help the dense case either. That case is bound by cache misses.
- The compiler turns "in use and another key" into two branches, the first unpredictable: 8.9 ns a row. A mask made with a shift that is not a constant keeps it one.
- Loading a batch's slots ahead of use, as Wasm has no prefetch, gained nothing for merchants, dense or hashed.
- `-Os` makes the module only 14% smaller, and `-disable-lsr` gained nothing.
- A single multiplication as the hash took 10.5 ns a row on evenly stepped ids against 7.3 on random ones. It now mixes twice.

## Bugs

- Found by reading: the size of a table and the number of keys that it takes came from two formulas that disagreed above 65,536 slots, so a
  large map was rebuilt for each new key. An earlier disagreement between them had looped for ever. One formula now gives both, and a test counts hashes.
- Found by AddressSanitizer: a decimal argument was read from a destroyed temporary.
- Found against DuckDB: a list in a query was split before it was decoded, so `a%2Cb`, as common clients send it, was one value and matched nothing.
- Found in review: unknown query parameters were ignored beside a body, so a misspelt filter gave an unfiltered answer. They are now a `400`.
