# One window for each flow

**The problem.** 300 one-core hosts that held 10,000 calls/s answered 3,400 on time when offered 30,000. The [earlier rules](overload.md) went by the
backlog that hosts estimated from the costs of routes. They did not see queues in relays or in the network, saw the coordinator's loop only by its lack of rest,
and let a storm in for as long as reports took. Work was admitted, done and thrown away.

## The simulator first

Nodes got cores, and work got costs (0404fea). The figures here are from `tallysim --overload 12`, with three places for the bottleneck. The old rules ran with
one seed, before the trial waited for leaders to settle, which harms their `relays` column. The new ran with four, at 9424f87. Each is against its own goodput.

| On time, as a share of the goodput; worst second | `scans` | `relays` | `gateways` |
|---|---|---|---|
| Goodput, old and new, calls/s | 1,181; 1,131 | 418; 591 | 476; 566 |
| 3x with retries, old | 97%; 75% | 105%; 70% | 42%; 32% |
| The same, new | 104%; 85% | 100%; 83% | 102%; 90% |
| 10x, old | 44%; 0% | 11%; 0% | 0%; 0% |
| The same, new | 100%; 86% | 98%; 87% | 98%; 78% |
| 10x with retries, old | 53%; 0% | 15%; 0% | 0%; 0% |
| The same, new | 103%; 85% | 100%; 85% | 93%; 79% |
| Calls of a modest principal lost beside a greedy one, old; new | 71%; 0 | 67%; 0 | 77%; 0 |

## Choices

| Question | Chosen | Against |
|---|---|---|
| Where to decide | At the node that a call enters through. It sees every queue in a call's time, and a refusal needs no hash or message | The coordinator sees all retries of a call. Now each gateway refuses a retrying call once, so a storm makes 3.4 attempts a call, and made 2 |
| What to measure | A call's time less its own work | Reports from each queue, which was the old way and missed some. A call's whole time, which takes a dear route for an overloaded one |
| Where a spike waits | In line at the door | In the hosts' and loops' queues, where writes and refusals wait behind it |
| A late host's queue | In order | Newest first (c2cedbb, removed in 01f8941): with uneven leaders it lost 512 of 3,535 calls in spikes, against 282, and 140 beside a greedy principal, against none |
| Who relays | Every host that leads | Sparing hosts with a backlog (the same commits) changed nothing beyond noise |
| The gap between waves | The next leaves when half of the last has returned | A fixed gap kept 74% of the goodput at 3x, against 94% |

## What went wrong on the way

- **A line as long as the deadline allows** made refusals late (p99 110-830 ms), since every dip of the window left calls in it that could not finish. A line
  that has stood for a deadline is now cut, and calls are allowed twice the median's time. With 1.75 times, hundreds were late.
- **Two flows behind one loop** shrank alike, and the modest one was refused. The one that refuses now aims lower, and the others bear twice the target. Letting
  every flow bear that, with or without a greedy one, made refusals late at 1.5x.
- **Calls that left the line late timed out quickly**, and looked fast. They now count as slow.
- **A second try waited for a wave that could not return.** In the loss of a zone the slowest call took 658-717 ms, against 487-686 before. Now it leaves at once: 444-629.
- **Half of the loop's time for a refusal** went into building its JSON.

## Stalls

In the simulator no call misses when a gateway's link to a relay or to another gateway is cut, or when one connection stands for 1.4 s. So a single silent link
does not explain the lost seconds on 300 machines, and their cause is **not found**. A whole gateway that stalls would fit, as the client repeated no silent
call, but that was not tested. One real stall was found: each doubling of the table of descriptors stops the caller for 24-36 ms, and the loop met seven as a storm's clients connected.

## Still missed

- Nothing here was measured on separate machines, and the one machine was too busy to find a goodput on. Three hosts and three gateways there, offered 3,600
  calls/s for 6 s, one run each, answered on time: 2,900 a second at dd4aff7; 2,090 (800-3,200) with this controller and the same caches (03fc61b); and 980 with
  slices as well, where a partition's part in a call took 2.3 times the workers' time. Pinned to cores that compilers also used, that last build kept 4-24% of 1,200 calls/s,
  and dd4aff7 kept 32-65%. So **the gain is not yet shown on real processes**.
- With six doors, 1,100 calls were admitted and missed their deadline in that storm's first second. Probably the 18 windows, each safe alone, all count on the
  whole cluster. The first size of 64 was suspected: replacing it by the first measurement left 960, and a size of 32 refused a tenth of a burst.
- At 1.5x and 3x with full loops, over 1% of refusals come late in some seeds, and writes reach a p99 of 256 ms.
- Spikes to twice the goodput for half a second lose up to 5% of the calls. Spikes to the goodput lose none.
- Dear calls that alone need 2.5 times the hosts take over half of the same principal's cheap calls to that route with them.
- Counting every named or inline number, admission went from 35 to 20, waves and relays from 22 to 15, and balancing from 32 to 24. One fading gain in place of
  the leader planner's six numbers for rests (7b91269) either left 12 hosts uneven or kept moving the leaders of 100, and was dropped.
