# One admission for the whole cluster

**The problem.** [Each flow had its own window](admission.md), and nothing limited their sum. Models that tested 0.8.0 as users found four storms that it lost, on three one-core hosts and a gateway:

| Storm | What happened | Why |
|---|---|---|
| Expensive calls from 20 principals | 54% of the goodput, with seconds of none | Each idle flow was trusted with 64 calls, so none was refused and all timed out. Each host shared its core between all 20, in its own order |
| Instant retries under new keys | 7 calls a second of 1,611 | Only a retry under the same key was recognised and held |
| More connections than the gateway takes | `/readyz` failed 33 times of 36 | The storm took the spare connections too |
| A load into another table | 32-42% of cheap calls on time | The fence waited for every committed entry to be applied |

The last commit with the flows' windows and the table of early retries is 747fa0e8.

## The design, and what was left out of it

The plan followed DAGOR: hosts report their queueing delay, and each door moves a level by it. The door does keep one level, but it is the old window of places, now counted in CPU, and it goes by a call's whole wait.
Hosts' reports miss the queues of relays, gateways and the log, which is how the rules before 0.7.0 failed, and two of the simulator's three bottlenecks are such queues. A level that is moved by feedback also needs a gain and a period.
The reported delay has one use: once hosts let a modest call pass their queue, its quick return no longer proves that there is none, and stragglers are set aside only on that proof.

| Question | Chosen | Against |
|---|---|---|
| When to refuse | At the deadline. Waiting in line and a held refusal are then one state, so the estimate of a line's length, its slow cutting and the messages between doors all went | A hold of under 400 ms. A client that retries with a fresh deadline then makes a third attempt at 750 ms, and if that one starts, its work is wasted. On paper a third of the goodput |
| Who starts in an overload | By a lot drawn from the key | Newest first, as CoDel's users do. The benchmark's client repeats a silent call after 400 and 800 ms, and newest first would start the last repeat as gladly as a new call. With lots, repeats took 10% of the hosts' time after 2 s of a storm and under 5% after 4 s in the unit tests' model |
| A kind's cost | The geometric mean of 32 calls. The line is charged the true cost afterwards | The arithmetic mean: one cold call of 500 ms would have a cheap kind run one at a time for dozens of calls. Not run |
| How hosts agree on an order | A lead before the deadline, which each host has on its own clock | A time of the door's wall clock, with which one wrong clock would starve a door |
| The hosts' queues | The flows' queues stay, and only the choice between them goes by when calls are due | One queue for all calls. It would have lost what keeps endless loops from cheap calls |
| Long scans | A thread apart, and the lowest priority only after 250 ms of work with time to spare | The lowest priority after one slice. On a busy machine ordinary calls outlast a slice, and would then starve |

## What each change gained

Three one-core hosts and a gateway of two cores held 33 million rows. The old and the new program ran in turn, with answers unchecked. **Builds kept the machine's load between 30 and 65 on 32 cores,** so the goodput was assumed and not searched for,
and only the comparison counts. A cell has the share of it that held, that of the worst second, and the share on time of another principal's 40 cheap calls a second. Each run of 8 or 10 s is there.

| Storm, and the assumed goodput | Before | After | Mostly by |
|---|---|---|---|
| 10x under new keys; 1,000 | 4%, 0%, 36%. 2%, 0%, 73%. 13%, 0%, 94% | 182%, 119%, 100%. 152%, 76%, 100% | held refusals: one attempt a call, and three before |
| The same, before the last changes to connections and the kernel's tick | | 114%, 0%, 99% | |
| 3x from 20 principals on 50 services; 1,000 | 113%, 92%, 58%. 95%, 64%, 10%. 50%, 38%, 8% | 126%, 100%, 100%. 110%, 78%, 100%. 111%, 77%, 100% | one window and the hosts' order: 2 calls timed out on hosts, and 16,000 or more before |
| 10x of 50 ms calls from 20 principals; 15 to 17.5 | 39%, 0%, 100%. 17%, 0%, 100%. 1%, 0%, 100% | 107%, 86%, 98%. 132%, 93%, 100%. 93%, **40%**, 100% | the same |
| 3x of 200 to 500 ms calls from 20 principals; 3.5, which was too high | 0%, 0%, 100% | 57%, 0%, 100%, before the change for such calls below | the same |
| 3x just after a restart; 1,000 | 56%, 22%, 100% | **70%, 22%**, 100% | |
| 15,000 calls/s with retries, on up to 16,000 connections | 43 on time. A newcomer had under 1%, and none of 40 health checks passed | 1,792 on time. The newcomer had 100%, and all 69 health checks and writes passed | connections |
| 300 calls/s beside a load of 1.45 M rows/s | 27% on time | 100%, with a median of 24 ms | the fence alone |

The last column is read from the counters. The window, the hosts' order and the held refusals were not run apart.
In the simulator (`tallysim --overload 12`, one seed, before the three quarters came back), 10x with retries kept 185%, 166% and 124% of the goodputs that its test assumes for full scans, relays and gateways, at 1.0 attempts a call.

## What went wrong on the way

- **A place kept the cost at which its call was admitted.** A new kind is guessed at 1 ms. When it proved to cost 0.23, its places let in four times too many, the queue reached 900 ms, and a modest principal lost a second of calls. A place now has the lower of the two costs.
- **Any kind that had last been quick could pass a full window.** Each left that allowance after 125 ms, when it was found slow, and made room for the next. With 50 principals such calls alone filled the hosts. Now a kind must have been quick within the last 250 ms, and the others get probes of a sixteenth of a core.
- **The likely wait was taken from calls that had finished.** After a gap between batches that was too short, and 2% of the started calls were late. It now comes from the work that is running.
- **The full target in a lasting overload** took the simulator's p99 of writes to 201 ms behind full gateways, against a bound of 200. The old three quarters came back.
- **Calls of 400 ms** ran two at a time, as a place outlasted its successor's start, and 21 of a possible 37 were on time in the model. With places that last as long as such a call took, 28 or more are.
- **Refusals came up to 4 ms before the client's deadline,** since the kernel dates a request by its tick. Over a quarter of the refused calls were retried for that, and 55 of 240 answers were late.
- **Refusing the oldest call as soon as connections ran short** mended nothing: 48,500 attempts a second for 15,000 calls, 41 on time, and `/readyz` passed 6 times of 35. Whoever is refused comes straight back, and no choice of victim helps.
  Three changes together gave one attempt a call: no refusal before 400 ms, new connections left in the kernel's queue, and 13,856 connections in place of 10,000 on a gateway that may open 20,000 files. That storm has 12,000, so the last may be most of it.
- **A new connection was dated by when the listener's queue was last empty.** In a storm it never is. Each is now dated by its own last input.

## The fence

A write is acknowledged only once its leader has applied it, so a call never needed the committed entries after those. It now waits for the first entry of the leader's term, for overdue entries, and after a restore for all that was committed then.
Backups, the archive and reads of rows still wait for all. The plan also had bulk writes admitted by the replicas' delay in applying them. That was not built, as no call missed without it.

## A top that overflows its store

A top of 4 million keys on a node of 512 MiB got `503` at every try. The cap on keys had split it into several orders, whose kept tallies took each other's room. Orders do not say which call they are of, and need not:
if tallies of the same job over different partitions overflow the store, so would any one call's. That is now a `422`, unless a node is away or this one stands in for another.

## Still missed

- A storm with more connections than a gateway's limit and the kernel's queue together loses some of the newcomers' too.
- After a restart the hosts are cold and do less, which no admission mends.
- A kind whose calls differ widely in cost, as one principal's SQL does, is shed as one.
- Nothing here has run on a rack's sixteen cores or on separate machines.
