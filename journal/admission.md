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

## Stalls in the simulator

In the simulator no call misses when a gateway's link to a relay or to another gateway is cut, or when one connection stands for 1.4 s. So a single silent link
does not explain the lost seconds on 300 machines. A whole gateway that stalls would fit, as the client repeated no silent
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
| Let the key's coordinator remember refusals, as dd4aff7 did | First refusals stay quick, at a message for each. Built later |
| **With more than four doors, hold half of such a flow's refusals** | One retry for each refused call instead of 5.6. Half of that flow's first refusals come late |

Even without retries, 3,000 to 5,600 admitted calls missed in a storm's first second, and the windows then undershot for several more. The next section replaced both these windows and the holding of half.

## Places instead of estimates

The first runs on separate machines (22, then 52 one-core hosts) showed what the simulator had not. Each window was the greatest of many noisy estimates, so a storm's first
second let in several times too much. Then the windows closed, and calls were refused while the median took 85 ms. Real hosts also change speed from second to second, and
answer more the deeper their queues are. The window is now a count of lately finished calls (15ea3db), which needs no medians, rounds or confirmation.

Figures are calls on time a second, of 12,000 offered for 10 s to 52 hosts. Each is one run, and like runs differ by a fifth.

| Question | Options | Chosen |
|---|---|---|
| A slow call's place | With whole places, calls that started together ended together and the batch never shrank: 2,531, at a median of 300-400 ms. With parts of places: 3,174 | Parts |
| The line in a storm's first second | With the same target, judged by the greatest window, 457 to 746 admitted calls missed in three runs of five. Judged by the pace before the line and cut for longer, 0-215 in ten | The second |
| The target | 200 ms: 3,941. 266 ms: 4,150. 320 ms: 4,734. At 6,000 offered: 3,746 and 3,928; 4,085 and 4,622; 4,535 and 4,643 | 250 ms. With 300, the simulator's burst lost 38 of 523 calls, as too little time was left for the line |
| A window for each route, or one for a principal | 3,646 and 3,099, against 3,594 and 3,901. Hosts give a principal's routes equal time, so the dear routes' share grows in a storm | Each route. One window would let a flood of dear calls shut out the same principal's cheap route |
| When the next wave leaves | After half of all answers, hosts were full in 2.6% and 3.0% of their seconds at 4,400 calls/s. After half of each node's, in 0.2% and 0.4%, and a host used 0.51 cores at 2,000 calls/s instead of 0.56 | Each node's |
| Longer gaps or holds | A gap 2.5 times as long left 1.3% and 1.5% full. A hold twice as long changed nothing beyond noise | Neither |
| Recognising a retry at another door | Asking the call's coordinator (0f3930a) took three turns of full loops, and the simulator's p99 of refusals was 148 ms. Telling the other doors (cb75849): 60 ms | Telling. A storm makes 1.7 attempts a call through three gateways, and 2.1 through twelve hosts |

Three guesses were wrong. The gateways' refusals were never the limit: at 40,000 calls/s a gateway was 45% idle, and it was the one driver's link that dropped packets.
Refusing early retries at once when connections ran short freed none, as each came straight back. And a window that closed on the first timeout made a cut-off gateway refuse calls
that its clients would have moved elsewhere, so trust is now lost one call at a time.

## Stalls on separate machines

`bench/machines.py` now samples how long each machine stood still. In ten minutes on 52 hosts none stood for more than 70 ms. A minute at 4,000 calls/s had two bad spells:

- For 20 s one host was full while the median was half idle. Its node took 0.57 cores instead of 0.38, and its kernel and tunnel 0.33 instead of 0.20, with the same leaders. So the machine itself
  had become 1.6 times slower. Every wide call waits for that host, and its scans get only what its messages leave. The planner needed 17 s to act.
- For 3 s after the planner had moved 86 leaders, 3,000 calls missed.

That explains these spells. It does not show what happened on 300 machines.

## One cold host shut out the lists

On 50 machines, while one host made its slices, the gateways refused 95% of all calls. Lists of keys would have been served, but they share a route with calls over all rows, whose timeouts closed its window.
Only the handler knows which kind a call is, and running it is what a refusal is meant to save. So the door goes by the size of the arguments: over 384 bytes have their own window. This has not run on those machines again.

## Stragglers

Windows of an hour were shut out with the long ones, and no size tells those apart. The guess had been that timeouts close the window. The unit tests' model of one queue showed that they do not, but that calls which *finish* late do:
they raise the mean time, and leave only parts of places. These are 20 seeds, at a fifth of the capacity for 4 s.

| Of the calls, these wait outside the queue | Refused: before; after | On time: before; after |
|---|---|---|
| Half, for 500 ms | 31%; none | 50%; 94% |
| Three quarters, for 500 ms | 68%; none | 12%; 91% |
| Three quarters, until they time out | none; none | 25%; 26% |

A call is now set aside once a later one has come back quickly from every host. That proves that it waits in no queue that the door is there to keep short. These were weighed on paper only:

| Option | Why not |
|---|---|
| Take any quick call as the proof | A list that avoids the busiest host is quick in a storm too, and would open the door to all |
| A second window at the coordinator for each kind of plan | `history` has about 300 kinds. One waiting call of each already fills the first window |
| Hosts refuse their dear orders at once | Fifty hosts choose apart, so hardly a call would pass them all |

It has not run on many machines. It cannot help while the cold host's own queue is long, since then no call is quick.
The first version forgot a flow that had only stragglers, and ended the node when one of them left. The simulator's seeds found that; its trials of overload had not.

## Storms on a rack

`bench/scenarios --size rack --only 3x 3x_retries 10x 10x_retries` with `history`, one run of each. No rule of admission was changed for these, and **no election was held in any**.

| Set-up | Storm | Of the goodput: held; in the worst second | Normal after |
|---|---|---|---|
| 48 hours of ledger on six cores of a busy machine, two of them for all six hosts. The goodput was 2,140 calls/s | 3x | 135%; 54% | 0.5 s |
| | 3x with retries | 119%; 77% | 1.4 s |
| | 10x, which the driver's one core sent a second late | 56%; 0% | 2.9 s |
| The whole rack on 32 cores, after 25 s of warm-up. A goodput of 8,000 was assumed, and was too high | 3x | 63%; 26% | 0.3 s |
| | 3x with retries | 30%; 20% | 1.4 s |
| | 10x with retries | 21%; 13% | 3.6 s |

Only the first two rows measure the cluster against its goodput, and the first misses the 70%. In the last two the driver made over a million attempts a second. A call that is retried keeps a connection until its deadline, which at
24,000 calls/s is about all of the driver's 20,000 descriptors, so most attempts probably failed on its own machine. Such storms need several drivers.

### With several drivers

`bench/storms.py` now starts as many drivers as the storm needs descriptors. That was not enough: a driver dropped all its idle connections whenever a new one was refused, and sent its waiting requests in order, so that all were late.
These are single runs of 48 hours of ledger on five cores of a busy machine, without checks.

| Cores of all hosts; the goodput | Storm | Of the goodput: held; in the worst second | Normal after | The drivers' lag |
|---|---|---|---|---|
| Two; 2,075 | 3x | 149%; 93% | 0.2 s | 41 ms |
| One; 700, assumed | 10x | 113%; 68% | 1.5 s | under 1 ms |
| | 10x with retries | 139%; 73% | 1.4 s | 4 ms |
| Two; 2,000 | 10x with retries | void: 6%; 0% | 7.3 s | 3 s |

None held an election. The last had one core for 60,000 attempts a second. A call in a storm with retries makes 3.7 attempts and keeps up to three connections, as the client also repeats it after each 400 ms that it is held.

### The whole rack

Each is one unchecked run at 132aa20c on 20 cores of an idle AMD EPYC virtual machine, eight of them for the drivers. The goodput was 4,285. No election was held.

| Storm | Held; the worst second | Normal after | Attempts a second | The drivers' lag |
|---|---|---|---|---|
| 3x, twice | 139%; 97%, and 157%; 73% | 0.8 s, 0.2 s | 14,400 | under 1 ms |
| 10x | 111%; 72% | 0.2 s | 44,800 | 1 ms |
| **3x with retries** | 16%; 1% | 1.6 s | 65,900 | 3 ms |
| **10x with retries** | 9%; 1% | 2.9 s | 179,000, of which most found no connection | 21 ms |

So the first valid storms with retries collapsed. A gateway of two cores had no thread for sockets, and refusals took its loop while the other core idled. Each hop of an admitted call then waits for a long turn, and the windows close.
One gateway on two busy cores showed the same at 3,000 calls/s: 20% of an assumed goodput held, and 1% in the worst second. Told that it had four cores, which gives it a thread for sockets, it held 106% and 39%.
So gateways now have that thread from two cores on. **That has not run on the whole rack,** nor was its cost in wake-ups measured, and it cannot be enough for 10x: those gateways take 10,000 connections each, and the storm wants 100,000.

Two steps are left. A turn should read only so many clients' sockets, which first needs another way to date a request that lay unread. And idle connections should give way to new ones: in one trial, writes waited 12 s for a connection.

Beside a greedy neighbour on the whole rack, none of 49,861 calls missed at the peak, and p99 was 89 ms. The neighbour had 16 of 256 calls answered.
With 48 hours of ledger, none of 20,141 calls at 800 a second missed on two cores, and their p99 was 159 ms. The neighbour had 959 of 960 calls answered.

## Constants

Counting every named or inline number, admission has 12, waves and relays 13, and balancing 21: 46, against 89 at dd4aff7 and 59 at 50e48d5. The planner's six numbers for rests became
two (694f79e): for half an hour after a move, the next must gain 30% more. The made-up clusters pass with anything from 22% to 40%, and not with 18%.

## Still missed

[earlier-runs.md](earlier-runs.md#overload-on-separate-machines) has the figures and their misses. Beyond those:

- Dear calls that alone need 2.5 times the hosts take over half of the same principal's cheap calls to that route with them.
- The planner first measures hosts while their caches are cold. Ignoring windows in which a row cache grows was not built.
