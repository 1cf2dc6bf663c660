# The variants on stored sums

[Stored sums](stored-sums.md) had run on few ledgers. This entry has all the [variants](../bench/README.md#the-ledger), and what they changed. [Large tallies](large-tallies.md) has its own.

## The figures

**No goodput was measured, so no target is shown to be met.** The machine's 32 cores had a load of 60 to 220, and a call cost a gateway about 2.5 times what it does on a quiet one. These runs find cliffs, and compare a variant with the base.
Each is one run of 20 s on half of `share` (66 M rows), on one core and in 4 GiB, after 35 s at half the rate from no sums. Unless a row says otherwise, 800 to 1,700 answers of each were compared with the oracle in full, and none was wrong.
They were of builds from the last hour of this work. *Slices* is the [goodput of 0.7.0](figures-of-0.7.md) on all of `share` and a quiet machine, so it does not compare with the other columns.

| Variant | Slices | Before these changes | Offered | On time | Host's µs a call | Sums, MB | Target |
|---|---|---|---|---|---|---|---|
| `history` | 6,105 | | 1,000 | 100% | 447 | 784 | 10,000 |
| `odd-zone`, straight after that | 5,477 | not run | 1,000 | 100% | 355 | 784 | the base |
| `sql` | the base | not run | 1,000 | 100% | 378 | 735 | the base |
| `random-ids` | 4,565 | not run | 1,000 | 100% | 354 | 777 | 5,000 |
| `zipf-0.8` | not run | not run | 1,000 | 100% | 445 | 1,034 | 5,000 |
| `drift` | not run | not run | 1,000 | 100% | 416 | 833 | 5,000 |
| `string-ids`, once warm | 96% of 3,818 | 88% of 1,500, at 752 µs, as the making ended | 1,000 | 100% | 581 | | 5,000 |
| The same 40 s after a start, still making | | | 1,000 | 79% | 1,171 | 959 | |
| `flat`, after 60 s | 1,060 | each top a scan | 500 | 99.99% | 1,472 | 1,103 | 2,000: **missed** |
| The same, unchecked; and a later build at a load of 190 | | | 800; 600 | 96.5%; 57% | 1,252; 2,275 | | |
| `500-filters`, after six minutes | 367 | by calculation 43 filters fit | 1,000 | 99.55% | 954 | 3,695 | 2,000: **missed** |
| `edits`, for 90 s | not run | 96.9% of 1,000 on all of `share`, at a load under 55 | 1,000; 500 unchecked | 93.5%; 99.0% | 845; 1,778 | 1,464 | 2,000: **missed** |
| `reports`, after 100 s | not run | not run | 300 | 21% | 16,024 | 3,251 | 2,000: **missed by far** |
| The same once warm and unchecked, without and with its backfill | | | 300 | 89%; 56-63% | 3,717 without | 2,866 | |
| `hot-share`, all 366 M rows, once warm | not warm after 160 s | 99.98% of 1,000, at 751-834 µs, p99 81-135 ms | 1,000 | 100%, p99 70 ms | 856 | 5,227, from 4,281 | 4,000 |

The first six rows show no cliff. The tops by count of `reports` are tops like any other.

## The busiest partition

One account has nine rows in ten, so a top of accounts over a day rests on few rows, and opens a bucket. It then scanned the large account's rows too. An extract now leaves out the watched keys, whose sums the records have.
By calculation 5% of the rows are left here, so every filter gets one, for 2.6 bytes a row more. Opening fell to a fifth of a top's time, and class G's p99 from 102-233 ms to 85-92.
The mean did not move, as the keeper took 40% of the host in both runs: it wrote the whole crown and index after each scrubbed block. That was mended afterwards, and this ledger was not run again.

Without the watched keys' entries, nothing shows whether one with a sum of zero has rows. That matters only if fewer than k keys are positive, and such an order scans. A very rare filter keeps all its entries, as its windows would be long.
An extract with one entry for each key and step would need no such case, but be nearly twice as large.

**From no sums it was not on time after 110 s, against a target of 45.** Its 2,800 blocks took 24 ms each, before one run of the function served all filters. In a fleet this host makes no extracts, and need only stay below the cluster's bar.

## Strings

An edge hashed each row's string where it lay in its block's dictionary of 850 KB, and each block broke the chunk. Edges now use the column's lexicon, which remembers a slot for each code and list.
A top went from about 830 µs to 620, where integers took 290. Hashing fell from 14% of the host to 7%. What is left is probably the newest small blocks, which have no lexicon. The making still takes twice as long as with integers.

## 500 filters

Items after the first 128 had one step a block, but their exact buckets lay twice on the disk: 9 MB for each top, or 9 GB for the menu. The disk's bound left most filters to scans.

| Option | |
|---|---|
| Floating bytes in the blocks | 6 GB. The index takes 130 MB, and each pass adds a thousand files |
| Fewer buckets | Half as many come to 0.6 of the bar, and the highest fails |
| Bands: 32 thresholds of each column, and a copy of the rows sorted by it | Any threshold would be cheap at once. By calculation the copies take 20 bytes a row, beside 192 families. Not built |
| **Records in the stretches only, with buckets of two bytes** | 2.5 MB for each top. The blocks' series last only until their stretch is made |

A block's buckets are rounded up to the stretch's unit before they are added, so the difference of two records is still an upper bound, and making a stretch again adds no error.

| Change | Effect |
|---|---|
| Coarse families | 96% of 300 calls/s on time after 170 s, with 1,077 items. The misses were of filters that had not been asked often enough to be listed |
| Functions pool their demand for a filter, and kin fill seven eighths of the menu | All 1,500 items were listed after 270 s at 500 to 1,000 calls/s. Not timed apart |
| Sums may take three times the blocks, in place of twice | From 95.4% to 99.55% on time. The files were at the new bound too, so some filters may still have lacked sums. We had calculated that twice would do |
| The making goes round the stretches | Not timed. Otherwise each new item sends it back to the newest |

## Edits

An edit costs a pass over the table for three functions: 3.6 ms a block here, and 45% of the host. Long windows of that filter wait meanwhile, and miss if the pass takes over 800 ms.
A coarse family writes 48 files for that in place of 1,016, and gets sums though old values still fill the first places.

Starting from the nearest filter would spare the function, which is half of the making, for nine edits in sixteen. It would still decode every row. A running tally for each new window takes four scans of the table, which is more than the pass.
Only a sorted copy avoids reading all rows, so **the target needs the bands above.**

## Reports

It has 119 items. Its tops of 100 have records of 6 KB, and its lowest-first rankings are large tallies of strings. Making them took 150 s of the core. Filtered tops that long now have steps twice as long, and large series are made last. Neither was timed.
Once warm, a fifth of the host scanned weeks of merchants, which are shorter than a member of a large series. During the backfill, copying the 2,000 dead rows a second took 28%, and the running tallies read them again for 7%.

## Do the tests notice?

Nine faults were planted one by one, and each failed a seeded test: buckets rounded down, a joined bucket left out, a zero sum taken for no rows, a cut block's other rows not subtracted, its peaks taken as sure,
entries missing from an extract, a lexicon's slots of another list, a large tally's sign, and a running tally's hidden leaders. The differential test was given the fourth. Seed 3 caught it within two tables, and seed 2 did not within four.
