# Six peers, and looser lending

## The problem

Among 300 shared machines some are always in a bad spell, and every wide call waits for the last host. [Lending](lending.md) moves a slow host's leaders, but only to the two followers of each partition.
On real machines slow hosts came in clumps of near ids, which on a [ring](placement.md) hold each other's replicas. In traces of the simulator, nearly every long run of misses was one slow host whose followers all refused it, although most of them had room.

## Method

`tallysim --overload N --fleet --gateways 6 --goodput 400 --shared-machines US --only spells` offers a tenth of the peak at ten times the cost, for 30 s, which is about 5,950 calls. 2,000 µs stands for a host's CPU a call in 0.9.0, and 1,300 and 1,000 for a third and a half less.
One host in twenty loses 50-80% of its time. With `clumps`, half of the spells strike within two ids of another. A cell has the missed calls of each seed.

- The variants were switches in a patched build, which also cut the admission's `kBurstCalls` to a tenth, like the calls. Without that, 60 hosts missed nothing in any variant. So the command alone gives fewer misses than these tables.
- All the first spells begin within 5 s, which is harsher than a real fleet.
- There is no disk. Until [the run on real machines](#what-300-real-machines-showed), a change of leaders cost only a guessed surcharge for 3 s.

## The layout

Each host is once the first, once the second and once the third of a triple, whose members lie at 0, 1/7 and 3/7 of the ring. Those differences put its six peers at each seventh of the fleet.
A member is the next host from that place which the zones allow, so the rule needs no equal zones. Fixed offsets would have put three groups in seven into the wrong zones as soon as one zone had a host too many.
Five replicas would have twenty peers this way, so they keep a ring, with the ids scattered. Clusters under 20 hosts keep the ring as it was.

| 300 hosts, `spells`, looser lending | 1,300 µs | 2,000 µs | 1,000 µs |
|---|---|---|---|
| The ring, with the old lending | 642; -; 31; 153 | | |
| The ring | -; -; 3; 1 | | |
| Four peers, far apart | 660; 182; 13; 14 | 870; 1,045 | |
| **Six** | **232; 1; 0; 0** | 1,051; 968 | -; -; 0; 1 |
| Eight | 26; 4; 58; 0 | 2,925; 1,250 | |

The first two seeds at 1,300 µs ran before [the hourly report](bugs/all-nodes-ask-for-a-report-at-once.md) was mended and heartbeats were halved, and the 642 with the whole burst.

| 120 hosts, `clumps`, 1,600 µs; each row adds to the last | Missed | In all |
|---|---|---|
| The ring, with the old lending | 287; 2,022; 1,403 | 3,712 |
| Looser lending | 40; 484; 51 | 575 |
| **Six peers** | 0; 113; 1 | 114 |

**Six peers gain where slow hosts clump, and little that we can show where they do not.** Eight are no better, and with the old cost of a call they are worse, as their heartbeats fill the hosts. At that cost no layout holds the peak.
Two dead hosts now share a partition in 2.0% of cases, and not 1.3%. An existing cluster keeps its ring, since a web would move a third of its replicas or more.

The planned successors became less even: one host reached 1.97 shares after the loss of a zone, where `fleet_test` allows 1.9. A successor is now passed over if the zone's loss would take it beyond that, and a host that leads five light partitions is preferred to a third legacy on one that leads four.
The test's three seeds pass. Of seven more, two are still just over 1.9, since the catalog does not know what a partition weighs. Letting a hot spare inherit also passed them, but broke its promise, and more sweeps passed them by luck.

## The bounds of lending, one by one

120 hosts with six peers, `clumps`, 1,600 µs. Each row undoes one change.

| | Missed | Verdict |
|---|---|---|
| All changes | 0; 0; 11 | |
| A host leads at most 1.5 shares, and not 2 | 0; 0; 281 | Two, unless it waits 10 ms for its disk |
| A borrower lends nothing for 5 s | 0; 367; 11 | No wait at all **was wrong**; see below |
| A host that has lent borrows nothing | 0; 0; 11, call for call | Loosening that gained nothing, and was undone |

A host with one cold replica no longer refuses other partitions, and a taker is judged as if a borrowed partition cost half as much again. Before that, slow hosts that looked well took loans and drowned. Neither was measured by itself.

| Other cases, before and with all of the above | Before | After |
|---|---|---|
| `zone-lost`: 60 hosts, 1,000 µs; missed | 348; 1,408; 637 | 223; 0; 0 |
| `storm`: 30 hosts, 2,000 µs, the whole burst; on time | 2,819; 3,203; 2,590 | 2,833; 2,835; 3,072 |
| `theft-storm`, likewise | 4,537; 4,357; 1,910 | 4,869; 4,243; 4,717 |

### What gained nothing

| Tried | Missed: without; with |
|---|---|
| An earlier trigger, a larger step, and any taker for a stopped host, all at once | 0, 113, 1; 0, 0, 40 |
| Recalling after 3 s if the host would be under 60% busy (2,000 µs) | 276, 131; 196, 347 |
| Filling a taker to 120% once the asker has been refused | 276, 131; 366, 188 |
| Resting a host that lends soon after it has borrowed, against the moves of a storm | 53, 63 moves; 59, 59 |

## What 300 real machines showed

With six peers, no wait after borrowing, and half the CPU a call, 95.6% of the peak was on time, on a month of rows. The hosts' samples and logs showed two things that the simulator lacked.

**Any change of a host's led partitions costs it 100 to 400 ms of CPU at once.** Its scans went from 15% of a core to 35-58% for a second. Its kept windows cover all its partitions, and must be added up again. We did not profile it.
A well host then had a growing queue, lent most of its partitions, and gave each borrower the same. One such chain ran through eleven hosts in five seconds and cost 1,200 calls. Of 94 loans, 32 came from hosts with under a quarter stolen.
Our wrong guess was that a borrower's trouble is cold pages, and so shows as a wait for the disk. The simulator now charges 40 ms a led partition for each change, and has the same chains:

| 120 hosts, `spells`, 1,000 µs | Missed | Changes of leader |
|---|---|---|
| No settling | 735; 1,301; 786; 378 | 754 |
| **2 s after any change but its own loan** | 259; 155; 78; 339 | 252 |
| And a host lends all that it leads at once | 0; 30; 44; 76 | 251 |

A slow host that keeps some partitions pays for the change at its own pace, just when it has a queue. Lending all is kept only for a host with few partitions whose timers are late, so that a well host's passing queue moves no more than before.
The simulator's slow spells hardly make timers late, and there that form missed 154, 155, 78 and 339. So **its gain rests on real theft making timers late, which we have not measured.**
What is left is mostly the price of a change itself, and making that cheap is the next thing to do.

**Real theft comes in slices of under 20 ms,** which do not count as stops. Hosts with 40-70% stolen stayed just under the bar of 50 ms for a minute, and were the last in most calls. A third of that wait, or being 75% busy, is now enough if it lasts for 3 s and the host's timers are 1 ms late on average.
Those figures are estimates, as the run kept none of them. In the simulator the rule changed one seed of four, from 155 misses to 135, so it does no harm there. Its gain is unmeasured.

## Storms, with the last rule

30 hosts at 2,000 µs, three times the goodput, with the price of a change and the whole burst. Sums of five seeds, on a build that asked borrowers apart.

| | On time: the old rule on a ring | The new | Changes of leader: old | New |
|---|---|---|---|---|
| `storm` | 10,793 | 10,977 | 89 | 234 |
| `theft-storm` | 18,129 | 17,841 | 161 | 268 |

So the goodput is the same, but twice as many leaders move. On hosts whose files exceed their memory that may cost more than it does here.

## A rack

Six simulated hosts at 2,000 µs miss no call in a rolling restart or a kill, in two seeds from before the price of a change. With that price, the restart [misses calls in some seeds](bugs/rolling-restart-misses-calls.md). A trial that charged each new set of partitions in a subrequest, on a build that [asked borrowers apart](opened-buckets.md#a-borrowers-kept-windows), missed 300 to 700, so the margin is thin. At 3,000 µs they miss 193-419 and 4-156, as the stand-ins are full. The real `rack` was not run again here.
