# Leaders by their steady cost

**The problem.** The [balancer](balance.md) was made for hosts whose work went by their rows. With stored sums, a wide call costs a partition the same whatever its size. On a true host, lists, writes and new filters took about a quarter of the work.
A fleet of 300 at the peak is mostly under `balance_above_percent`, so it goes by the guess from stored rows, which gave hosts of small partitions up to eight in place of four.

And one query of 4 s, repeated for a minute, took an idle cluster's leaders from 30, 30, 30 and 30 to 51, 31, 37 and 1.

| Change | Why |
|---|---|
| The guess is a partition's rows plus three times the mean, in place of a quarter of it | It is the steady cost |
| Beyond three times the mean, it is twice the rows | At 3.5 of a share of 4, the largest partition's host was given a second one. That partition also bounds every scan and cold start |
| Only orders that succeed, and are not expensive, are sampled | A first cut was at an expected cost of 20 ms. But that is the wall time of the slowest host, so among 300 with stolen time it could have left nothing to learn from |
| A host's time is the sum of those orders' | The scheduler's busy time had the expensive calls in it. Its separate count of upkeep went too |
| Successors are no longer dealt by lot among many partitions | That kept them stable for rehearsals |

## Hosts whose time is stolen

On 300 machines of which some had 13 to 60% stolen, measured balancing left hosts with up to nine partitions. A very slow host sets a high goal, and takers were filled up to it. The search now first tries to leave them at 1.3 shares.
Among made-up hosts of which one in twenty is four times slower, the most that any led fell from 10, 9 and 8 to 8, 8 and 7. The busiest host's load was the same.

## A lost zone

`fleet_test.cc` places and leads the full ledger on 300 hosts, and prices a partition at three quarters fixed and a quarter by its rows. These are a model's figures for the busiest host, in shares, over three seeds.

| Successors | All well | The worst host lost | A zone lost; 1.5 is even |
|---|---|---|---|
| Dealt for each leader by itself | 1.23 | 1.71-1.74 | 1.77-2.29 |
| Then evened out by what each inherits from the zone | 1.23 | 1.72-1.79 | 1.78-2.05 |
| **By that and what it leads** | 1.23 | 1.71-1.72 | 1.75-1.89 |

Hosts with five partitions are the busiest. Some must have five, since the largest partitions have hosts and standbys to themselves.

## Not built

A reserve on both followers of a heavy partition would replace the standbys and about 90 lines. On paper it costs six hosts 13% of their goodput where a standby is declined, so it needs measurements that were not made.
The model of slow hosts and the pause after a move stay: machines still differ and wander, however cheap a move is.
