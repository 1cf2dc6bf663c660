# Strings as keys

With accounts and merchants as strings of 20 bytes, a host of `share` answered 68% of 2,000 calls/s in its first 90 s, and was still not warm. The aim was 5,000 calls/s after a minute. **It is missed:** the host is now warm after 60 to 85 s, and then holds about 4,000.

All figures are single runs on one core of an Intel Xeon virtual machine, at a load of 90 to 190 on its 32 cores. Calls cost about twice as much there as on an idle machine.

## The problem

A block has 35,000 distinct merchants, whose dictionary takes 840 KB once it is decompressed. One row of an edge needs all of it. A year's dictionaries filled the row cache of 1 GiB, the process had 3.0 GB, and the page cache got the rest.
Edges also hashed each distinct string, since a `Spill` took only integers.

| Option | Verdict |
|---|---|
| Spill by a block's own codes, and decompress only the leaders | The keys that other slices list have to be found in each block, which needs an index there and a new format. Not built |
| Slices that hold codes of a stored dictionary | They would be a third of the size. But that file would hold deleted keys, and to drop one would void every slice. Not built |
| A hash of 64 bits in place of each string | Not exact |
| **A lexicon in memory for each column** | A block's dictionary becomes four bytes a string. Slices and files keep their strings, so nothing depends on it |

## What was built

A `Spill` gets a token for each code. Its hash has the string's own hash in the upper half, so a `Shortlist` can match its leaders with the strings of slices, and no string is ever looked up in the lexicon during a call.

Compiled loops read codes of 16 bits. A new format of native code would have made every node compile each service again. So a loop gets its row's number as the code, and the true code is put back afterwards, for 1.5% of an order's time.

Only readers of tables that are too large for the row cache fill a lexicon. It has one lock, which would otherwise hold up parallel scans and writes.

| | Offered | Warm after | Then on time | Row cache | Process |
|---|---|---|---|---|---|
| Before | 2,000/s | over 90 s | 85% at the end | 1,070 MB | 3.0 GB |
| Lexicons and tokens, not timed apart | 2,000/s, then 4,000/s | 60 s | 98.9% of 4,000/s for 30 s, at 240 µs | 350 MB | 2.2 GB |
| The same, with [ladders](fresh-windows.md) | 4,000/s | 75 s | 100% in each of seven sampled seconds | 380 MB | 2.2 GB |
| Short keys copied inline, and later work on the builder | 5,000/s | 75 s | 33-88% | 410 MB | 2.1 GB |
| The same | 3,000/s | 85 s | 100% in the sampled seconds; then 79% of 5,000/s | 430 MB | 2.2 GB |

The gain of the inline copies was lost in the noise. The last two runs were checked: 3,440 answers in full, and none was wrong.

## What is left

A new top costs 1.6 ms over a day and 2.7 ms over months, where a summary of as many rows costs 0.7 and 0.9. That is the roofline for tops too. The profile is flat: no function has over 6%.
The slices are the cause. Their files take 2.3 GB in place of 0.8, so they do not fit the page cache, and the host reads 40 MB/s. All files take 45 to 51 bytes a row, against a target of 48.
A table of keys for each record should halve those files.

The builder needs about 26 s of CPU, and gets a third of the core. A fifth of its time still goes to numbering each block's strings, as it does not use the lexicon.

## What went wrong

- **A top whose key has two parts crashed the node.** Such keys reach a sink as negative marks, which were taken for codes. It was on main for 20 minutes.
- **The test of lexicons never reached one.** Its blocks were small enough to be cached whole, and earlier tests of the program had raised the counter that it checked. It had failed alone, and we took its passing among the others for a fix.
