# Top-K through relays, and in one round

## The problem

On 300 machines a top-merchants call took a second wave 95 times in 100, and such calls set the p99 of the mix. On 1,000 hosts the
coordinator took in about 1 MB and spent 3.6 ms merging for each. [The protocol](top-k.md) had to pass through relays, and to end sooner.

Figures are from `top_k_bench calls`: 1,000 class D calls on the benchmark's ledger, half of them filtered, with 2,000 new rows between calls and a cold start. Every answer is
checked. Hosts, relays and coordinator run in one process, so times are with warm caches, on a shared machine. Bytes are partials, questions and forecasts, without framing.

## Relays

| Option | Outcome |
|---|---|
| Forward the hosts' replies in one message | Saves messages only: the "direct" bytes and time below still reach the coordinator |
| Tell partial sums, and later the differences | Not built. The relay would have to know which answers arrived, but a coordinator that loses one host starts over from the other first replies |
| **Tell only exact rows, and hint at the others with a sum and a slack** | A row counts once however often it is told, and hints replace one another, so no source needs such a memory |

## Forecasts

| Hosts | Way | One round | KiB at relays | KiB at the coordinator | Most KiB in a call | µs a host | µs a relay | µs coordinator |
|---|---|---|---|---|---|---|---|---|
| 12 | direct, no forecast | 83.9% | | 19 | 21 | 34 | | 74 |
| 12 | direct | 95.0% | | 22 | 25 | 36 | | 50 |
| 100 | direct, no forecast | 59.8% | | 103 | 136 | 17 | | 379 |
| 100 | direct | 93.7% | | 78 | 192 | 17 | | 170 |
| 100 | cells of 10 | 91.8% | 78 | 14 | 220 | 16 | 25 | 54 |
| 300 | direct, no forecast | 4.7% | | 316 | 504 | 17 | | 1,466 |
| 300 | direct | 95.9% | | 243 | 463 | 15 | | 540 |
| 300 | cells of 18, no forecast | 4.7% | 314 | 30 | 548 | 16 | 98 | 148 |
| 300 | cells of 18, one forecast a route | 87.1% | 369 | 26 | 546 | 18 | 71 | 88 |
| 300 | **cells of 18** | 93.8% | 240 | 23 | 518 | 15 | 45 | 81 |
| 1,000 | direct, no forecast | 0.4% | | 989 | 1,267 | 13 | | 3,584 |
| 1,000 | direct | 94.9% | | 877 | 1,361 | 13 | | 2,019 |
| 1,000 | cells of 32 | 94.0% | 870 | 50 | 1,439 | 13 | 77 | 169 |

On 300 hosts in cells, by filter: none 100% in one round (194 KiB in all), `min_amount` 100% (233), `min_risk` 95.7% (384), `country` 68.9% (375).

**The bar travels as a share, not a value.** Windows differ threefold and filters a hundredfold, so last call's threshold is no use. Each host takes the share of its own sum
for the last winners. That is noisy on one host, but only the sum over hosts matters.

**A rare country is the hard case.** It leaves so few rows that one large payment puts an unknown merchant in the top 20. No forecast can name it the first time, and it is
exact only when every host has been asked for it. The same payment stays in the window for many calls, though. So forecasts are filed by equality filter, and keep a key for eight calls.

The depth mattered more than the names. These are from a shorter run on 300 hosts in cells, with ten calls for each country, of which the first quarter is not counted:

| Hosts' thresholds, of the bar | Other changes | `country` in one round | KiB, `country` | KiB, no filter |
|---|---|---|---|---|
| 60% (410a572) | | 11% | 378 | 240 |
| 40% | | 35% | 355 | 307 |
| 20% | up to 160 keys a host | 67% | 389 | 481 |
| 60% | 160 names instead of 76, deeper relays | 42% | 457 | 320 |
| 60% | hosts with up to 160 keys tell all, deeper relays | 62% | 371 | 240 |
| 60%, cut to 2/5 after a miss | hosts with up to 190 keys tell all, deeper relays | 81% | 403 | 218 |

No fixed depth suits both, so the depth follows the misses of each topic. Sixteen calls of memory instead of eight gained one point, and four lost one.
A relay's threshold first followed the forecast's percentage. Taking it from its hosts' real ceilings raised `country` from 63.8% to 68.9%.

## Costs on a host

`top_k_bench steps`, µs, the better of two runs:

| Step | Before | After | What changed |
|---|---|---|---|
| A host discloses a summary | 0.66 | 0.28 | An unranked partial goes out as it is |
| A relay merges 20 summaries | 9.2 | 7.5 | Views and row numbers are not allocated for each reply. The rest is spread over parsing and hashing |
| Disclose 54,000 keys | 40 | 28 | The maxima of interleaved groups give a bar without branches, and blocks below it are skipped |
| Disclose 4,700 keys | 18 | 13 | The same |
| Answer a look-up, 54,000 keys | 128 | 35 | A sieve finds the names, and the values are not read |

The first host code for forecasts searched the whole tally for the names and then again for the threshold: 257 µs a call on 12 hosts, against 78 without a forecast. It now looks for the names among
its best rows, and searches further only if one is missing.

In a profile of 12 nodes serving one class beside the writes, this module then took about 4% of the samples for class D and under 1% for class C, so we stopped.

## Caps

A forecast changes which keys are told, so near a cap it could turn an answer into a refusal. Such a call runs again without it. We assumed at first that a call which passes
under one `call_bytes` passes under any larger. It need not, with or without forecasts: at about 2 KiB, one simulated call was refused at 2,176 bytes and passed at 1,728, as the cap also shapes the rounds.
