# Storms of instant retries

[On the whole rack](admission.md#the-whole-rack), clients that retried every refusal at once left 16% of the goodput at three times the load, and 9% at ten times.

A gateway can slow such a client only by not answering it. So its attempts a second are its connections divided by the time that it holds each. With 10,000 connections and a deadline of 800 ms, the floor is 12,500 held retries a second
and about as many first attempts. The main loop was full at some 22,000, which is 45 µs each on this busy machine, admitted calls included. Its profile is flat: no function has 6%, and the largest are copies of requests that have left the CPU's cache.

## A third of a rack

The whole rack with its drivers needs 20 cores. We put its six hosts on three cores, and sent all calls through one gateway of two cores, which gives that gateway its true load. The other two gateways shared a core, and the drivers had four.
The files were in memory, the machine's load was over 100 on 32 cores, and no answer was checked. Storms lasted 10 s. The goodput was assumed and not searched for: first 1,500 calls/s, and 2,000 once a storm had shown 3,000 answers a second.
A cell has the share of it that held, and that of the worst second.

| Change, each on top of the last | Goodput | 3x | 10x |
|---|---|---|---|
| None, with the thread for sockets | 1,500 | 140%, 78%; 120%, 88% | 74%, 45% |
| Retries are held to their deadline on all connections | 1,500 | | 137%, 82%; 128%, 103% |
| The same | 2,000 | | 72%, 49%, while it was profiled |
| The line is cut within a second | 2,000 | 122%, 98% | 103%, 78%; 107%, 79% |

**Short holds were the fault.** Once three quarters of the connections were taken, holds lasted 250 ms, so that connections would turn over for new calls. But then every new hold was short, and the attempts tripled. A pool never gives a connection back anyway.
The p99 of writes fell from 240-820 ms in most seconds to 20-70. That row also quotes a refusal's text without a JSON object, which the profile put at 3% of the process.

**A long line feeds the storm.** Admitted calls took 500-700 ms, so their clients repeated them. And a repeat whose first attempt never found a connection looks new, but has only 400 ms left: a third of all answers came too late.
A line used to be cut over ten seconds. For a flow that retries early it now goes in under one.

**A wrong guess:** that long turns of the loop starve the admitted calls, so that a turn should take only 128 requests. With that line in front of the handler, 10x held 106% and 128%, against 137% and 128% without. It was deleted.

## Connections

A full node refused every new connection, so a storm also failed its health checks and its scrapes, and afterwards the idle pools kept their places for five minutes. Now 256 further connections get one answer each,
and those that have been idle for 10 s leave an eighth of the places free. Neither changes the goodput.

## Pacing

When the reducer joined the last merge's task and forecasts grew, the simulator's storm on slow gateways began to fail: refusals had a p99 of 121 ms, against a bound of 100. Calls that start together end together, and each such batch is one long turn.

| In an overload | Refusals' p99 in three seeds, ms | Writes' p99 |
|---|---|---|
| Calls start whenever the window has room | 121, 110, 113 | 205, 196, 191 |
| Half the window while the loop lags | 100, 105, 111 | 182, 186, 199 |
| A tenth of the window between two reviews | 85, 84, 78 | 165, 173, 164 |
| 1.5 windows in a call's time | 108, 96, 105 | 205, 178, 193 |
| **1.25 windows in a call's time** | 85, 81, 84 | 180, 173, 170 |

The third row would shrink the window without end wherever refusals alone make turns longer than 19 ms. The last is TCP's rule, and has no such point.

## The first refusal

Most misses of a failover were refusals, while the slowest answer took 430 to 690 ms. A line allowed twice the usual time for a call to run, which suits an overload that will last. A line that has refused nothing, and has grown no faster than calls used to end,
now allows a quarter more than the usual time. So a backlog may reach about 730 ms in place of 550. Its gain on the rack was not measured apart.

## Left

After a storm of 10x, the drivers still send attempts whose deadline has passed, each claiming 800 ms. So the cluster is normal after 1.6 to 2.3 s, against a target of 2.

**Pacing has no clean run on real nodes.** In the first try the hypervisor took a third of the cores: 3x held 24% and 13%, and 10x 9% and 1%. The second came 8 s after a restart that followed a resize, when the busiest partition shared its core with seven others.
That cluster answered only 530 of 700 calls/s before the first storm. 3x held 47% and 33%, and 10x then 81% and 50%. So we cannot rule out that pacing costs goodput there. In the simulator it costs one or two points.
