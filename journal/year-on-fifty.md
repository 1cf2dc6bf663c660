# A sixth of the year on 50 machines

## The question

One machine can hold three hosts' shares of the year, with 23 GB of rows. It cannot show three things, for which 50 one-core hosts with 6.7 billion rows and three replicas are the smallest true test:

1. **Do bounds prove a top across many hosts?** A lone host has every row of its merchants. Among 50, each has a fiftieth of them, and its slices list only their largest keys. How often does a call need more rounds, and what do they cost?
2. **What is the tail** when every wide call waits for the slowest of 50 hosts and passes through relays, each host following eight partitions beside its own four, in 4 GiB?
3. **Does a load keep its 150,000 rows/s for each host** until every host has 400 M rows?

## The run

50 hosts, three gateways of four cores and a driver, all AMD EPYC virtual machines with a tunnelled network, ran 590c064c for 48 minutes. That is before the [strips](stored-tree.md) and the present way of making slices.
Each figure is one run. **The target of 2,000 calls/s is missed by far, and one partition is the cause.**

### Loading

| Rows loaded | M rows/s | |
|---|---|---|
| Up to 0.3 billion | 7.1 | The hosts of the busiest partition had no idle time, and the others a third |
| At 1.5 billion | 4.1 | |
| At 3 billion | 3.1 | Those hosts spent 82% of their time applying, about half of it in reads of locators |
| 3.8 to 6.2 billion | 4.8 | After the change below, on those three hosts. The tunnel then took 40% of their core |
| All 6.66 billion | 3.8 | 77,000 rows/s for each host, against a target of 150,000 |

We believed that a ledger with ascending ids has no [locators](finding-rows.md). It has them when several loaders run side by side: they may be 50 M rows apart, which is 21 blocks of the busiest partition, so a key
passes the ranges of many blocks. Each later key was then sought in every locator, and those had outgrown the cache. A locator now knows the ranges of its blocks, and is not read for a key outside them.
They are still made, at 4 bytes a row.

### Calls

| `history`, from no slices | Offered | On time |
|---|---|---|
| The first 2 minutes | 1,000/s | 1.6% |
| The next 3 | 1,000/s | 6.6% |
| The next 3 | 1,000/s | 23% |
| Then class E alone, for 15 s | 2,000/s | 100%, p99 218 ms |
| Class F alone, for 15 s and later for 70 s | 2,000/s | 14% and 33%; all in the last second |
| Class G alone, for 15 s and 30 s | 400/s | 27% and 46% |

A usual host was 30-60% busy, mostly with the slices of the partitions that it follows. One that had finished served class G on 0.12 of its core.
The busiest partition has 354 M rows in 3,200 blocks. The balancer left its leader almost nothing else, but its store of 1.3 GB was full, and after 15 minutes two orders in three still waited for slices.
Nearly a third of that host's time went to walking the outline of its blocks and looking slices up. Its leadership also moved under load, to a replica that was no warmer.
While one host was behind, the gateways refused 80-95% of all calls as overloaded.

## What it answered

1. **Tops.** No top failed for want of a proof, and the stage of merging lasted 10 ms for merchants and 0.4 ms for accounts. Later rounds were not counted. Of the last run of class G, 60 tops of up to 30 days equalled the oracle's and 566 more were in order; no other answer was checked.
2. **The tail** cannot be seen until the busiest host keeps up.
3. **The load** does not keep its rate. The busiest partition's hosts bound it, as they do calls.

Our wrong guess was that `share` bounds the cluster. `hot-share` does, from a cold start and with blocks that overlap, and it fits on one machine. So no more machines are needed until it holds 2,000 calls/s there.

## The second question

On one machine `hot-share` now has 99% of 2,000 calls/s on time. That host follows nothing, has every row of its merchants, and has a page cache that no neighbour shares. So the same 50 hosts are asked again:
do they hold the peak with their followers in 4 GiB, what do tops and the tail cost across them, and what do a kill, a pause and a deploy cost when each stand-in holds a year?
