# The benchmark's driver and oracle

**Problem.** A goodput figure counts only if the answers are right while writes run, on ledgers of up to 400 M rows,
loaded from several machines. Keeping a second copy of the rows for the oracle would compete with the cluster for memory.

**Choice.** A row is a function of the seed and its number, so the oracle regenerates only what the recorded calls can
match: the last day of the listed accounts, and the last hours of everything. Its cost then does not grow with history.
About 24,600 answers took 9.0 s on `day` and 7.3 s on `full`, on 8 threads of a shared machine. A call records two row
numbers: what was acknowledged when it was sent, and what had been sent when it was answered. It is raced only if a
matching row lies between them, which covers late rows without a rule of their own.

**Sampling.** An even sample would probably miss an error that happens only during a failover, so retried and slow calls
are checked in addition.

**The HTTP client.** The plan was a hand-written epoll loop. Asio and Beast were tried first because they bring TLS and a
tested parser, and they were enough: 20,000 calls/s with the write stream took 0.95 cores against a mock that refuses at
once, with calls sent 0.14 ms late at p99. The hand-written loop was not built.

**Are the peers tuned?** They were compared with the starting design's drivers on 4 cores and 4 hours of ledger, in
single runs of 3 to 15 s with different random calls, on a busy machine. Calls/s, ours / theirs:

| Peer | A | B | C | D |
|---|---|---|---|---|
| Tarantool | 975 / 813 | 36 / 30 | 7.3 / 4.3 | 16 / 15 |
| ClickHouse | 134 / 118 | 48 / 47 | 6.7 / 8.4 | 22 / 19 |
| DuckDB | 56 / 52 | 147 / 126 | 17 / 18 | 51 / 36 |

The starting drivers were held to at most 4 clients here, so this shows only that ours are in the same range.
ClickHouse's class C was lower in both of two runs (5.2 / 7.7 in the shorter), with a query of the same form. On 28 cores and
4 hours of ledger, one after the other for 6 s each, class C gave 42.1 calls/s with ours and 38.7 with theirs, both on 26.3 cores. So it is not under-tuned.

**Holds began cold.** Checking a trial leaves the cluster idle for about 10 s, and the next had 1 s to warm up. One search passed a probe at
6,727 calls/s and then failed holds down to 2,799. Runs at 4,500 calls/s missed calls only in their first two seconds after such a gap. A hold now
follows 4 s at its rate. The refusals on a cold cluster were [a fault of their own](overload.md).
