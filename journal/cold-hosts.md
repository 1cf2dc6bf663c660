# Cold hosts, and traffic that keeps them cold

## The problem

[Stored sums](stored-sums.md) make a warm host cheap, but three things were slow before that. A true host was on time only 62 to 76 s after a start from no sums, against a target of 20.
Twenty rankings a second [delayed all other calls](one-read-path.md#old-and-new) of a cold host, which 0.8.0 did not. And on real machines, key files were still being written minutes after the first list.

Unless a row says otherwise, figures are single unchecked runs on one core of an AMD EPYC virtual machine whose other cores had a load of 50 to 1,000. There a pass over a block took up to twice its time on an idle one, so shares of the core say more than seconds.

## Large series

The profile confirmed the old guess, and showed more. All 51 families of the rankings were on the menu, most as kin. Each made its first [large series](large-tallies.md) in turn with the usual sums, on the worker of cheap calls. Their subrequests counted as lacking sums, and waited.

| Option | |
|---|---|
| Make them last, in spare time | Flat tops would never get warm on a full core, and 51 passes over the table remain |
| Give kin no large families | The deciding node does not know which are large |
| **Make one once its subrequests have added up a table's rows, as one more expensive call** | A pass costs about that much, so a wrong decision at most doubles the cost. The index remembers which families are large, so no block is tried again |

| `desk` at 500 calls/s on half of `share` | 0.8.0 | Before | Now |
|---|---|---|---|
| All calls on time in the first minute | 88.3% | 75.6%, and 82% at its end | 84.3% |
| K in that minute | 62.0% | 47.4% | 42.9% |
| The next 40 s: E to I on time; p99 | 100%; 28-31 ms | | 100%; 29-32 ms |
| K; its p50 and p99 | 99.1%; 11 and 495 ms | | 99.2%; 12 and 480 ms |
| L's p50 and p99; then J's, without an index | 11 and 179; 29 and 334 ms | | 10 and 72; 17 and 232 ms |

The first and last columns ran at the same time on two cores, and about 730 answers of the 40 s were compared in full. **The first minute is still worse than that of 0.8.0,** chiefly for K.

`bench/questions` with 5 M rows on three otherwise idle cores gave these warm times, in one run of each. All answers equalled DuckDB's. Six routes are slower by up to 1.1 ms, which one run cannot tell from noise.

| ms | `mcc` | `series` | `category` | `usd` | `top` | `bottom` | `movers` | `rate` | `per-country` | `cards` | `velocity` | `drill` |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 3.9 | 6.7 | 5.1 | 4.6 | 4.1 | 4.8 | 4.4 | 8.8 | 6.3 | 142 | 4.7 | 4.8 |
| Now | 3.6 | 5.7 | 5.2 | 5.4 | 4.0 | 5.6 | 5.5 | 6.9 | 7.1 | 137 | 4.5 | 5.5 |

## A cold start

We expected the pass to be the cause, since a prototype takes 6 s for the year. It takes 13 s of a true host, but **got only a quarter of the core.** A step is long enough for the scheduler to run calls beside it, and then the kernel divides the core among three to five threads.

The roofline on four fifths of a core is about 25 s: 13 for the pass, 2 for key files, 1 for surveys and 3 for the loop and the log. So 20 s needs a pass of half the cost, and no call answered meanwhile.

| Change | By itself |
|---|---|
| Key files get columns only as far back as lists have reached, on followers too | By calculation a quarter of the rows for `history`. `share` ended with 270 MB of them, where all rows take 630 |
| A key file takes the narrowest columns at once. Few calls get through a cold door, so the first files lacked the filters' columns and were made again | 9 files in place of 14. Lists on blocks took 2.1 s in place of 3.0 |
| A survey has at most 48 runs, and a threshold's audit waits for spare time | Urgent surveys went from 2.2 s to 1.9, and then 1.4 |
| The keeper queues its next step itself. Scans of unlisted filters take turns while sums are lacked | Together, from 26% of the core to 29% |
| **All of those on `true-host`, on an idle machine, checked** | **On time after 64, 54 and 57 s** |
| While a tenth of the subrequests lack sums, further steps run ahead of calls | `share` with the handicaps was on time after 43 s. Without it, 50 and 60 s did not suffice. About as many calls miss in all. Not timed on `true-host` |
| While calls run, a follower's step is followed by a rest of twice its time | Not timed. On 300 machines, the hosts that were last were those that made followers' sums |

**Running ahead of calls made `reports` worse at first,** from 10% on time to 3%. With fewer calls getting through, filters reached the menu one by one, and each cost a pass: 3,508 over 380 blocks.
So it now waits until the menu has been the same for 3 s, and meanwhile a filter is listed at a 32nd of the usual worth.

## The pass

`making_bench` makes 48 days of one partition in memory. These are three alternating runs of each, in ns a row. They include others' changes to the writing of series.

| Families | Before | Now |
|---|---|---|
| 48 | 80, 95, 81 | 57, 63, 61 |
| 1,137, of 500 drawn filters | 1,292, 1,294, 1,190 | 608, 688, 595 |

| Change | By the profile |
|---|---|
| Coarse families make no extracts. No block kept theirs | A third of the second row |
| An extract gives up as soon as it grows too fast | A few percent |
| A batch of coarse families has neighbouring thresholds, and all functions of each. It was chosen by their hashes | Not measured apart |

The rest is flat. We estimated a twelfth for running the summary once for all filters, and a twentieth each for sharing lists of rows and for placing keys by vectors, and built none.

## Reports

On 50 M rows at 1,000 calls/s, from no sums:

| Build | On time | Found |
|---|---|---|
| Before, with the backfill | 10% of the first minute, and about 25% at its end | Surveys took 23 s, ahead of calls |
| Surveys number strings by their codes, read at most 4 M rows, and grow slowly beyond a k of 20. Queries are placed once for all filters. The rush, as above | 14%, and 27-54% at its end | Surveys took 2 s. Tops of 100 opened buckets under the list for 20, whose audit waited for spare time. Families changed between coarse and fine |
| A longer k is audited at once. A family stays coarse while sums are lacked. A list's strings are compared once for each code | 26%, and 96.5% from the 51st second | The rest is about the share of lowest-first rankings |

**Queries had never been placed.** Only compiled functions said that they emit once for each row, so a query's top ran again for every filter of a pass, and at every edge.

## What is left

- **`reports` misses its 2,000 calls/s by far.** Thirty lowest-first rankings a second of string keys are more than a core. Its backfill halved the goodput: copying dead rows took 21% of the host, half of that in reading them. Nothing was changed there.
- **`edits`** had 98.8% of 1,500 calls/s on time on `share` with the handicaps, with 1,147 answers compared in full. A pass for one filter takes 11 ns a row, so its long windows are late for a second or two.
- **A filter that was never seen** took 470-680 ms for a year's summary and 890-1,510 ms for a top on that host, against 400 and 700.
- **500 filters** cannot be warm in a minute. Hosts learn of a filter only from calls that the door lets through, and the rarest comes once in 12,000. Counting at the door would need the handler to run for refused calls.
- A copy sorted by the filtered column would end those three, by answering a threshold from the nearest listed one. Key files have nearly that form. It is not built.
- **A top of 4 million strings on 512 MiB** gets its final `422` only on some tries, and otherwise `503 no_memory`. Its own two scans held 129 and 158 of the 288 MiB. A lease does not know its call, so the account takes them for other work.
- `flat`, `drift` and `string-ids` have no new figure of a warm host. The sorting of blocks after a load still runs ahead of calls.
