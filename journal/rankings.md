# Rankings that are not the largest sums

## The problem

Only "the highest sums" could be [proved from a few keys](top-k.md). For a dispute rate, the lowest sums, movers or the top of each country, a service sent whole tallies to the
coordinator and sorted them in its reducer. Over 10 M payments with 200,000 merchants, 0.6.0 took 636 to 1,239 ms for those, where DuckDB took 138 to 284. Each host's tally counted against
`call_bytes`, so the rate and the countries were answered on three nodes and refused for good on six.

All times here are from a shared machine with a load of 60 to 190 on 32 cores, where one run could take twice as long as the next. Bytes and rounds are exact.

## Where the order is known

| Option | Outcome |
|---|---|
| Put the order into each tally's header, as `keep` is | Not built. The adder, the stored slices and their names would all have to know it, and `min_count` would split the slices of one function |
| Make a first column of the score, and use the existing proof | Not built. It covers `a − b` and the lowest sums, but no rate, condition or group. It also takes 0 as the bound of an untold key, so it never proves the lowest of positive sums |
| **An `Ordering` in the plan, which only the last step on a host reads** | Functions and slices see an unranked tally. The price is that a host needs its whole tally |

The guest ranks once more whatever reaches it, by the same header of rules. So `skip` needs nothing of the runtime, and a ranking by a sketch or a sum of doubles is only a ranking that no host cuts.

## The proof

The proof for sums keeps what each source has told, and relays keep hints. Repeating that for every formula and group looked like a thousand lines. The *contest* instead has rounds whose answers are
plain partials: rows by name, or keys with their excess over a threshold. Both add up, so a relay merges them like slices and keeps nothing.

- A bar comes from exact totals of nominees, so poor nominees cost only bytes.
- The starting design bounded a rate by its numerator alone: at least r × n. Every busy merchant passes that. `numerator − r × denominator ≥ 0` lets every key with one lucky row pass, and prunes nothing
  at the coordinator. We took the slope r / 2, by calculation, and did not measure the other two.
- The lowest rates tie at zero for most keys. The sieve then declines, and a second one goes by the minimum count.

`contest_bench`, with Zipf 1.0 over 200,000 merchants, 40 countries, 8% refunds and k = 20. The 50 hosts are in cells of 7. No case needed a shuffle.

| Hosts, days | Ranking | Extra rounds | Whole tallies, KiB | Coordinator, KiB | ms a host | ms coordinator |
|---|---|---|---|---|---|---|
| 6, 1 | rate | 3 | 3,247 | 114 | 1.5 | 0.7 |
| | lowest sums | 2 | 3,649 | 73 | 1.0 | 0.3 |
| | movers | 2 | 7,245 | 78 | 1.7 | 0.4 |
| | by country | 2 | 18,745 | 1,126 | 5.8 | 4.2 |
| 6, 7 | rate | 3 | 9,955 | 226 | 3.2 | 1.3 |
| | lowest sums | 3 | 8,958 | 96 | 2.8 | 0.6 |
| | movers | 2 | 13,520 | 75 | 3.0 | 0.4 |
| | by country | 2 | 84,757 | 735 | 26.0 | 2.9 |
| 50, 1 | rate | 3 | 27,055 | 1,139 | 1.8 | 4.8 |
| | lowest sums | 3 | 30,431 | 1,458 | 1.5 | 6.0 |
| | movers | 3 | 60,359 | 1,124 | 2.2 | 5.3 |
| | by country | 2 | 156,162 | 3,576 | 7.9 | 17.4 |

Forecasts were not built. They ignore a window's length, and the movers of a day say nothing of a month's.

**A wrong guess:** that any round which fits `call_bytes` beats a shuffle. For the lowest rates, the first sieve passed nearly every key, and they were all looked up: 3.5 MB at the coordinator for tallies of 1.5 MB.
A round may now move a quarter of the tallies at most.

## Growing clusters

A plain tally that is over its host's share of half of `call_bytes` is now held back and shuffled, so the coordinator gets each key once. Trying whole tallies first and shuffling after a refusal would save two
round trips for middling tallies behind relays, but would waste up to 32 MiB on large ones.

- Each slice sends its own winners, so 64 slices of 40 groups with k = 1,000 would come to about 56 MB. A group is therefore spread over only as many slices as the call can afford.
- With a cap of a few hundred bytes, the test of exactly the cap failed: the shuffle's headers cost more than it saved. Tallies of up to 256 bytes are always told.
- First replies and slices once counted against the cap together. Their sum depends on who leads what, so a shuffle that was over it got a `503` while a node was away. Counting the slices alone would not do, as a host that tells its
  tally today may hold it back tomorrow. A shuffle now fits if the partial that it leaves does. One whose spread was too generous is repeated with none.
- **A fault that the new simulated case found, and that 0.6.0 has too:** a host that died while another fetched a slice from it cost the call its whole deadline. The fetch waited for half of it, and then tried a detour for the other half.
  A fetcher cannot tell a large slice from a dead host. The coordinator now keeps asking every source an empty question during a shuffle, and so notices silence as in any round.

## The cost on a host

A warm call has to read each key's cells once. For 130,000 merchants that is about 1 MB, or 0.1 ms. `bench/questions` on three nodes and four cores gave these, in ms of CPU over all nodes:

| Change | Lowest sums | Rate | Countries | Movers |
|---|---|---|---|---|
| The contest, on the slices of 0.6.0 | 720 | 717 | 1,611 | 115 |
| The stored tree, with a moved window's tally amended in place of added up again | 22 | 24 | 29 | 63 |

That is 7 to 20 ms a host, far from the limit. The tally is an encoded partial, so a call copies it twice, checks it three times and passes over it four times. A [running tally](whole-tallies.md) has since removed that.
We did not time the tree without amending.

| Smaller change | By itself |
|---|---|
| A sieve of bits over the ends of strings, for look-ups | Not timed alone. Look-ups are 6 to 11% of a call |
| Weighing 64 keys at once in doubles, to pass over a block | Lowest sums and movers: 2.8 and 3.0 ms a host became 1.7 and 1.8. Nothing for rates, where most blocks have a key that passes |
| Joining windows by a table of 4 bytes a slot, without copying strings | Movers: 63 ms became 59, which is within the noise. The join had been 45% of the profile |
| A tuple key on the guest's stack, where a `std::string` of 12 bytes took the heap | A first call by country over 2.5 M rows: 612 and 1,011 ms became 472 and 603 |

## Beside DuckDB

One run of `bench/questions` on four cores, under the default caps, with a load of about 60 on the machine. Times are in ms, and every checked answer was equal.
The last column is from the same rows on 24 nodes with one replica, on the same four cores and with shorter pauses. With such pauses, three nodes had taken 12 to 29 ms for the rows from `category` to `per-country`.

| Route | Cold | Warm | DuckDB | DuckDB / warm | Warm on 24 nodes |
|---|---|---|---|---|---|
| `mcc` | 63 | 2.8 | 31 | 11 | 9.0 |
| `series` | 140 | 6.7 | 1,065 | 160 | 9.6 |
| `usd` | 268 | 6.5 | 277 | 43 | 8.5 |
| `top` | 174 | 7.1 | 265 | 37 | 9.5 |
| `category` | 1,500 | 63 | 454 | 7.2 | 58 |
| `bottom` | 191 | 30 | 287 | 9.6 | 51 |
| `movers` | 292 | 56 | 156 | 2.8 | 87 |
| `rate` | 403 | 36 | 325 | 9.0 | 126 |
| `per-country` | 696 | 33 | 400 | 12 | 49 |
| `cards` | 2,438 | 1,056 | 581 | 0.6 | 1,231 |
| `velocity` | 696 | 4.3 | 88 | 21 | 10 |
| `drill` | 132 | 5.9 | 15 | 2.5 | 14 |

On 24 hosts a minimum of 100 rows is four on each, so the nominees for the rate are flukes. In one process, data like this ends in a shuffle of 30 MB. Looking up the 640 rivals with the greatest excess and sifting again
avoided that, for 5 rounds and 6 to 7.5 MB at the coordinator. It is on a side branch, because it leaves a later shuffle less of `call_bytes`, and the simulator has not run with it.

A service compiles 7 to 10% slower than before, mostly in the front end. The risk service, with five more routes, takes 38% longer.

## What is missed

The aim for those routes was ten times DuckDB's speed when warm, twice for `cards`, and no slower when cold. Six of the twelve meet the first, and four the second.

`bench/run product --size share --mix desk --classes K` with 60 days of rows had 92% of 2 calls/s on time, with a median of 19 ms and no wrong answer. The aim was 20 calls/s, all on time.
One host's CPU, in ms for a first and a later call:

| Window | Rate | Lowest sums | Movers | By country |
|---|---|---|---|---|
| 1 day | 20; 3 | 35; 8 | 37; 13 | 82-133; 10-31 |
| 7 days | 97-192; 6-17 | 180; 8-15 | 159; 25 | 472-603; 45-60 |
| 30 days | 262; 15 | 160; 15 | 271; 31 | 2,659; 107-152 |

A month has nearly two million pairs of a country and a merchant on one host. That passes the default caps, so the route asks for more, and each new filter takes seconds.
Slices that list each group's leaders under a floor of its own would end that. The contest would then need upper bounds for keys that a host does not list, as the proof for sums has.

Merchants by distinct cards is a `key` function, which reads every row in each call. Its time went to numbering strings one at a time, with a miss of the CPU's cache at each step.
Batches of 64 and slots of 8 bytes took it from 3.2 to 2.1 s of CPU for 3.3 M rows. What is left is the guest (28%), gathering strings (15%), and numbering, hashing and comparing them (22%).
Twice DuckDB's speed needs about 1.1 s. Running `key` again only for the cards whose rows enter or leave the window would get far below that.
