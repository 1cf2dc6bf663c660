# Lending leaders

## The problem

[On 300 machines](first-full-size-run.md), nine hosts in ten answered in 42-62 ms and the last in 180-250. The last ones lost 25-80% of their core to other tenants, in spells that moved within minutes, while the median host was half idle.
The [balancer](balance.md) took two minutes, as the catalog's leader had to tell slow hosts from heavy partitions by noisy times. Only a leader may answer, so the way around a slow host is to move its leaders.

## The options

| Option | Verdict |
|---|---|
| A faster model at the catalog's leader | A sweep takes a second, and each change is a new catalog for every node. Not built |
| Gateways judge the hosts | They see everything, but nothing of a host that leads nothing, and twelve would decide apart. Not built |
| Room rides on every heartbeat | It is needed a few times a minute, and says nothing of one partition's sums. Not built |
| Hand over whenever a follower waits less | In an overload only the busiest host has a queue, so each taker would become the next. Not built |
| **A host that waits asks its followers how busy they would be** | Two messages a follower, only in need. [The rule](../docs/internals/balancing.md#lending) |

The catalog now goes by rows alone. The model of speeds and dear partitions went, and with it the waits for cold leaders, the 38% gain, the price of a hand-over and trial moves. 95f9b70e has them.
The price is that an imbalance under a quarter is no longer levelled. Among equal hosts the search also came 6.2% over the best choice on small cases, so it now trades a partition for a lighter one too. We did not run `whales` or `recent` on both.

## In the simulator

`tallysim --overload 60 --fleet --goodput 440` has four partitions a host. All hosts lose 7% of their time, and one in twenty loses 50-80% for 10 to 30 s, in turn by stops of up to 120 ms and by running slowly (`sim/theft`).
A cell has the calls missed in 30 s for three seeds, or what held of the goodput. The simulator has no cold pages, and all its calls cost the same.

| Each row adds to the last | At half the goodput, of 6,600 | At 65%, of 8,600 | Three times the goodput, with theft |
|---|---|---|---|
| The measured balancer | 1,932; 2,074; 3,110 | 5,327; 4,432; 3,921 | 36%; 27%; 35% |
| A first rule, with a bar of 12 ms, and wrong weights (below) | 616; 512; 929 | 2,835; 3,380; 3,638 | |
| A stand-in gets one subrequest and not two, and no call waits for the lender's other partitions to follow | 657; 265; 1,160, with a third of the loans | 3,791; 1,876; 3,252 | |
| A wave waits for four hosts in five | 814; 429; 1,008 | 3,060; 2,847; 1,935 | 53%; 51%; 56% |
| Right weights, a step by the excess, and no return while the host is being stopped | 0; 0; 0, with a p99 of 567, 309 and 501 ms | 1,390; 1,855; 578 | 70%; 73%; 71% |
| Gateways take back what is queued on a lender | 0; 0; 0, with a p99 of 365, 253 and 276 ms | 863; 1,596; 477 | 74%; 74%; 73% |
| **The calm rule,** and [the window](#the-window) | 0; 803; 0 | 174; 530; 72 | 71%; 54%; 73% |

Other changes landed between the last three rows, so their seeds do not repeat the same spells. The change of the waves shows no gain beyond the noise: a fleet's gap is near the longest wait anyway.
A storm without theft moved no leader, and held 109% against 110%.

The simulator booked all of a subrequest's time to its first partition, which then weighed hundreds of ordinary ones and was never lent. A real stop is booked to one partition too, so windows with one now teach no weights.
We did not trace the 803. A borrower that is robbed in its first five seconds would cost about as many.

## The first rule thrashed on real hosts

It lent after 0.6 s at 12 ms, and recalled after 5 s. On 300 machines just after their load, 30 leaders a second changed, neighbours passed them back and forth, and 25-40% of the peak was on time. With lending off it was 5-14% of 500 calls/s.
On `true-host` it missed nothing without a fault, but the leaders did not settle in the two minutes after a kill.

Our wrong guess was that a hand-over is nearly free because followers have the sums. They lack the pages, so a borrower waited too, and passed a partition on. And a robbed host looks well once it leads little.

| Change, all made at once | Why |
|---|---|
| The bar is 50 ms for a second, or a queue that grows past 100 ms, or many stops | The fleet's median host waited 1 ms, and one in ten 7 ms or more |
| A borrower lends nothing for 5 s | Its pages are cold |
| A loan lasts 30 s, and up to 4 minutes. Meanwhile the lender borrows nothing | Spells last minutes |
| A host that is making sums borrows nothing | Those were the dozen worst |
| A borrower stops at 1.5 shares. This came with the first rule | With over six partitions, what calls read left a host's page cache |

The calm rule ended the thrashing on the 300, but **not the misses.** In short runs behind six gateways, with three robbed hosts drained, 96-100% of 300 calls/s were on time, 96-99% of 500, 74-86% of 1,000 and 43% of the peak. These were seen too late to mend and measure, and [a later change](six-peers.md) took up most of them:

| Seen | What we would try |
|---|---|
| Slow hosts came in clumps of neighbours, which hold each other's replicas | Partners from all over the fleet, at the price of more heartbeats |
| A host lent three of its four partitions, and led six a minute later | Remember the load at which it had to lend, and stay below that for minutes |
| At any time 37 hosts had one cold replica, as the scrub rewrites blocks | Go by a host's background work, and not by its coldest replica |
| Some hosts' disks took 100 ms a read | Count the time for which subrequests are parked as a wait |
| At 300 calls/s the slowest calls spent 200 ms at the gateway, after a spell had closed its window | Give the window back its usual size when a loan is made |

## Faults at the peak

`bench/scenarios --size rack --handicaps --seconds 18`, with its data in memory, on 16 cores of an AMD EPYC virtual machine while `true-host` ran on the other 16. Each is one run of **the first rule** (9e4f5b11) at 2,000 calls/s.
Answers were checked with lending on, and none was wrong. The calm rule was not run there.

| Fault | Missed; the target is 20 | With lending off, unchecked |
|---|---|---|
| None | 0 of 36,198 | |
| A host runs for 30 ms in every 150 | 1 of 132,156 | 31,839 of 133,914 |
| One is paused for 3 s | 0 of 46,059 | |
| One is on an empty disk | 0 of 55,811 | |
| One is killed, and started after 3 s | **247** of 48,172 | |
| A rolling restart | **3,958** of 83,997 | |
| Three hosts in turn keep a fifth of their core | **16,637** of 124,256 | 51,528 of 102,092 |

The runs without lending had half the warm-up, after a restart, so they overstate its gain. We did not find why the last three rows missed. The kill's misses ended before the host came back.

## The window

With 12 million rows on the 300, hosts were a third busy and the gateways still refused 16% of the peak. A call took 230 ms, for its wave's turn and for a stalled host. Neither is a queue.
The case `long-tail` has the fleet's gap and network on 30 hosts, and stops one for 100-300 ms three times a second. Of about 13,000 calls, in four seeds:

| | Waited at the gateway | Missed |
|---|---|---|
| Before | 3,560; 4,454; 4,088; 4,986 | 0; 23; 0; 0 |
| The gap between waves counts as no wait | 1,795; 2,341; 3,515; 1,735 | 0; 0; 4; 0 |
| **And such idle time gives up to three times its room while waits are short** | 875; 1,546; 3,045; 4,063 | 0; 0; 4; 228 |
| And a quick window expects half the wait | the same, so it was dropped | |

So the first change gains, and the second is undecided. Together they raised a storm's goodput there by a fifth, in one seed.
