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

## Twelve doors on real processes

The first quiet measurement came late, and was bad. On 12 nodes that all take calls, three times the goodput with instant retries left 23%, 34% and 5% of the goodput at 840b295, where dd4aff7
kept 83 to 87%. **The simulator had three gateways, and so hid it.** A door holds only the retries that it refused itself, so among twelve a call was refused five or six times before it was held. That was
474,000 to 660,000 refusals in 8 s, against 123,000 to 145,000 when the driver retried at the same node, and it also swamped the driver.

| Option | Outcome |
|---|---|
| `call_wait_target` of 80 or 100 ms | No gain in the storm, and 7,000 calls/s no longer held |
| `wave_gap` of 0.1 ms; of 5 ms | Worse; a third better in one run, but waves would be 87 ms apart on 300 hosts |
| Hold every refusal of a flow that has retried early | No retry then comes back to the same door, so the sign of a storm vanishes. Not built |
| Let the key's coordinator remember refusals, as dd4aff7 did | First refusals stay quick, at a message for each. Not built, and the next thing to try |
| **With more than four doors, hold half of such a flow's refusals** | One retry for each refused call instead of 5.6. Half of that flow's first refusals come late |

[Performance](../docs/performance.md#the-recent-mix) has what is left of the gap. Even without retries, 3,000 to 5,600 admitted calls miss in a storm's first second, and the windows then undershoot for several more.

## Still missed

- Nothing here was measured on separate machines. Before the runs above, the one machine was too busy to find a goodput on. Three hosts and three gateways there, offered 3,600
  calls/s for 6 s, one run each, answered on time: 2,900 a second at dd4aff7; 2,090 (800-3,200) with this controller and the same caches (03fc61b); and 980 with
  slices as well, where a partition's part in a call took 2.3 times the workers' time. Pinned to cores that compilers also used, that last build kept 4-24% of 1,200 calls/s,
  and dd4aff7 kept 32-65%. **No gain has been shown on real processes.**
- With six doors, 1,100 calls were admitted and missed their deadline in that storm's first second. Probably the 18 windows, each safe alone, all count on the
  whole cluster. The first size of 64 was suspected: replacing it by the first measurement left 960, and a size of 32 refused a tenth of a burst.
- At 1.5x and 3x with full loops, over 1% of refusals come late in some seeds, and writes reach a p99 of 256 ms.
- Spikes to twice the goodput for half a second lose up to 5% of the calls. Spikes to the goodput lose none.
- Dear calls that alone need 2.5 times the hosts take over half of the same principal's cheap calls to that route with them.
- Counting every named or inline number, admission went from 35 to 20, waves and relays from 22 to 15, and balancing from 32 to 24. One fading gain in place of
  the leader planner's six numbers for rests (7b91269) either left 12 hosts uneven or kept moving the leaders of 100, and was dropped.
