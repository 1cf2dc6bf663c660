# Times that the archive cannot date

**Problem.** Two nodes of three restart, one of them 10 s slow, and the third stays away. The slower clock dated the archive, and `restore --to` gave a row that was sent a second after its time.
[No rule can choose](bugs/two-restarted-clocks-misdate-the-archive.md) between those two clocks. 305858cc is the last commit that guesses.

**Decision.** The archive keeps every write, but a point whose time is a guess is marked. A restore to a time between the dated points around it is refused, and names both.

## When a time is known

| Option | Outcome |
|---|---|
| Archive nothing until the third node answers | Confirmed writes would be at risk for the sake of their dates |
| Only while most clocks agree now | Simple, but it refuses what five tests restore rightly: one wrong clock beside one stopped node. It also leaves three data nodes undated while their three gateways are down |
| Also while a clock has kept to the last agreed time | The slower of two restarted clocks keeps to its own guess from the second sweep on, so nothing would be undated |
| **Also while all nodes that heard most clocks agree have carried that time on to the same clock** | Chosen. A sweep says whether most clocks agreed, and only then does a node take its time as the one to carry on. It carries it by its monotonic clock |

All carriers must agree, and not just one: NTP slews the monotonic clock too, so a drifting clock keeps to its own memory.

Clocks agree within 500 ms plus the trips of their answers. The 50 ms at which a node yields to the others would leave a cluster without NTP undated for ever, though a restore promises only a second.

## Where the mark lies

In the segment, and not in the point. The head holds points too, and a new field there would keep 0.8.0 from restoring the times before an upgrade, which are the way back.
So an undated round stores a segment even when it is idle, as does the first dated one after it. Points of earlier releases, and of level 2, count as dated.

A guess never lies before the last point. Otherwise a clock that is an hour slow would move the span's end back, and hide an hour of dated times.

## A doubt that the keeper has not seen

The archive can be held up during a doubt, and the catalog can get another leader before the next point. At first only the old leader's memory had the doubt, and the stretch counted as dated.

| Option | Outcome |
|---|---|
| A new leader calls the time since the last point undated | Refuses the seconds around every failover, and all of every outage of the folder that has one |
| The catalog keeps the time of the last doubt | The keeper must compare it with its last point, by the very clocks that are in doubt. A count would need a field in the head |
| **The leader puts the start of each doubt into the catalog's log** | Chosen. The segment that holds the entry is undated, whoever writes it and however late. It costs one entry for each doubt and term, and only with an archive |

## What is left

A doubt needs a sweep, and so a leader of the catalog that lasts until its next entry. Without one, commands keep their leaders' dates.

**Tests:** `Liveness.Confirms*`, and `tests/archive/test_clocks_around_a_restore.py`.
