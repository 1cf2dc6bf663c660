# Edited filters, reports and drift

## The problem

[Stored sums](stored-sums.md) make a listed filter cheap. The variants `edits` and `reports` spend their time off that path, and both missed the target of 99.9% of 2,000 calls/s on `share`. **They still do.**

All figures are single runs on one core and 4 GiB of an AMD EPYC virtual machine with a load of 40 to 140 on its 32 cores. There a plain call took two to three times its usual CPU, so shares of the core say more than seconds.
Pairs ran at the same time on two cores with one seed, unless a row says otherwise. `drift` and `reports` had half of `share`'s rows. Runs are unchecked unless they say so.

| Variant | Before | Now |
|---|---|---|
| `edits`, 2,000 calls/s for 60 s | 87.3% to 93.0%, in three runs of one seed. Most misses were refusals of calls that had sums | 94.9% beside the 87.3%, before the last two changes. 98.3% with another seed and no refusal, with 1,720 answers compared in full. Both include the keeping of added-up windows, which came at the same time |
| `edits`, 1,000 calls/s | 97.2% | 99.1%, before kept windows and the last two changes |
| `edits` with `fresh`, 2,000 calls/s | 72.4% | 74.5%, before the last two changes |
| `drift`, 2,000 calls/s, warm | not run | 100% for 40 s, on 0.54 of the core |
| `reports`, warm | 89% of 500 calls/s just after a start | 66-81% of 1,000 and 40-80% of 1,300. With its backfill 46% of 600, with 1,484 answers compared in full. These do not compare with the first column |

No answer was wrong.

## What made edits late

A new filter cost a pass with steps in every block, and the keeper got a fifth of a full core. So it fell behind for good: 8 passes for 27 edits. Waiting subrequests planned all their blocks again every 200 ms, which took 12% of the host.

The limit of a pass is to copy and check 1.1 MB a block, which took 0.26 ms here, and to decode the filter's column. A pass for one filter and three functions now takes about 0.8 ms a block.

| Change | By itself |
|---|---|
| A new filter starts coarse, and gets steps in the blocks where its edges have cost two scans. It becomes fine once the menu is calm | With the next, the host was **worse** at first: 82% against 93%. Blocks were refined only when no pass was due, which was never. Refining first gave 91% |
| A threshold starts from the stretch's sums of the next narrower one, so the functions get only the rows between the two | Not timed apart from the first |
| Only those rows are decoded, and a step takes several blocks | Decoding went from 13% of the host to 7%, and the agenda from 2.6% to under 1.5%, in runs at different rates |
| A waiting subrequest is tried again when enough blocks have been made, waits as long as its scan would take, and never starts one that cannot end in time | Planning fell from 12% of the host to 2.5% |
| Edges count towards a refinement also if the subrequest then scans | 96.1% to 96.6%, which is within the noise |
| The newest quarter of the stretches comes first, where the keeper went round | 97.1% to 98.3% |

## Reports

| Change | By itself |
|---|---|
| The legends of large series count as rows when a subrequest is judged expensive. A month of merchants looks up 600,000 strings, and did so among the cheap calls | At 1,300 calls/s, in turn in one process: 80% against 37%, 59% against 42%, and 40% against 31% |
| A fine family stays fine until it is a third further down the menu | Not timed. With 119 items a warm host kept making 20 blocks a second, and stopped after a restart had levelled the items' worths. So we think that items kept crossing the 96th place |

## What failed

| Tried | Result |
|---|---|
| A new filter's pass runs ahead of calls | 66% against 91%. The calls queued, and the gateway refused them |
| Refining all blocks of a window whose buckets were opened, for their extracts | Those scans fell from 15% of the host to 3%, but the passes starved: 89% against 96%, and 92% against 97% |
| A cold host starts with coarse sums of everything | `history` was on time after 34 s against 32, and then missed 8 calls a second for want of extracts. `reports` had 28% of its first 75 s on time, and was not warm at their end. Before, it had 96% from its 60th second |
| Niceness 19 for expensive work, by `renice` | 73% and 63% of `reports`, against 50% and 52%. Not taken, for the [reasons](background-work.md) that it was not before |

## Two checks

**Lists of watched keys are not made anew at each renewal.** With a `scrub_interval` of 30 s, `history` had no new edition in four renewals. `drift` had two in the first minute after a start, and then none in four.
With a new leader every 40 s it had about one for each, as it should. We wrote a survey that also names the watched keys that have grown light, saw no difference, and dropped it.

**Writes' p99 of 12 s did not come back.** In four runs of `reports` with its backfill, cold and warm, it was 62 to 137 ms, and 274 ms in one cold run without. One lead is untested: compaction waits for the lock of a table's sums, which the making of a large series holds at the lowest priority.

## What is left

- **`edits`:** once one costly filter has put the keeper behind, it stays behind on this machine, and windows of over 90 days miss. A rare filter has no extracts while it is coarse, so its tops scan for 10-15% of a lone host. Equal values have no narrower filter to start from.
- **`reports`:** the lowest-first rankings are 3% of the calls and about 45% of the core. Half of that looks up strings, in legends and in rows. Legends as codes of a lexicon would end most of it, but a purge would have to reach them.
- **A backfill:** each dead row is read by the sums, by the running tallies and by the kept windows, and more than once by the first when threads race. That is a third of the core. A rewritten block also costs its stretch all large series.
- **From no sums:** `history` needs 32 s, and `reports` 60 s at 1,000 calls/s and over 100 s at 2,000, during which nearly all calls are refused. A series of strings takes 1 ms a block, and a third of that is its extract.
