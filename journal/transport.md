# The loop, sockets and threads

All figures are from one shared 32-core AMD EPYC virtual machine with a load average of 14 to 70, so variants were run at
the same time wherever they could be. Two identical binaries run that way differed by 1%, or by 6% when pinned to cores.

## Asio or epoll

The starting design named Asio, and gave 60-140 µs for each send or receive between small virtual machines. Both were
written and measured (`asio_bench.cc`, commit a652a91, since removed). The Asio side is a bare echo; the other is the whole
`PeerNetwork`. Three runs each, on one core:

| | epoll | Asio |
|---|---|---|
| Round trip of 200 bytes on loopback, CPU of both ends | 14.9-17.2 µs | 14.5-17.0 µs |
| System calls for each message | 3 | 6 |
| Starting and cancelling a timer, with 10,000 pending | 102-135 ns | 144-173 ns |

I expected Asio's extra calls to show. They do not: they are empty polls and reads, and the cost is in the send. What
decided was a guarantee. A timer may fire only after what had arrived by then was read, and `epoll_wait` returns `EINTR`
with no events after `SIGCONT`. `io_context` does not say whether a poll timed out or was interrupted, and has no "end of
this turn". `poller.cc` is 70 lines and gives both. Beast still parses HTTP, and the blocking client uses Asio.

## Wake-ups

A profile of 30 hosts and a gateway at 3,000 calls/s put the largest cost in switching threads: 16% of a host's samples,
and `sem_post` alone was 11% of the gateway's loop. Now the loop wakes at most one worker and that worker wakes the
others; and a busy low-priority worker does not wake the loop, which naps for 1 ms instead. A worker that runs out of work
wakes it at once, so a lone call waits for nothing.

Eight one-core hosts and a gateway, 4,000 calls/s with tiny windows, cores used in four runs:

| | Before | After |
|---|---|---|
| The gateway's loop | 0.451, 0.490, 0.474, 0.481 | 0.410, 0.475, 0.445, 0.448 |
| All hosts | 1.94, 1.65, 1.66, 2.09 | 1.77, 1.62, 1.51, 1.95 |

About 6%, less than the profile suggested, with the same median latency. The two changes were not measured apart.

## The allocator

Cores used by three nodes under the benchmark's mix, side by side, and the memory of an idle node:

| | glibc | jemalloc | jemalloc, huge pages | mimalloc |
|---|---|---|---|---|
| Cores, on a saturated machine | 1.92 | 1.90 | 1.76 | 2.06 |
| Idle, MiB | 22 | 24 | 41 | 23 |

With priority over the other load, huge pages saved 1.4% at 4.6 million rows and 3.2% at 20 million, for 13-18% more
memory. Small, but in the same direction each time. Forbidding them until a node holds 192 MiB brings an idle one to 28 MiB.

## Silent cuts

Three nodes in network namespaces; one is taken off the bridge and put back. Seconds from the heal until it hears
consensus traffic again, one trial each:

| Length of the cut, s | 0.5 | 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| TCP's own back-off | 0.03 | 0.81 | 0.03 | 3.46 | 0.72 |
| `peer_silence` and short dials | 0.03 | 0.08 | 0.09 | 0.11 | 0.25 |

My first probe, a write through that node, showed no difference: its lane had been idle during the cut.
`TCP_RTO_MIN_US` of 50 ms cut the stall after a 20 ms outage on loopback from 268 to 120 ms. Random loss was not measured,
as this kernel has no `netem`.

## TLS handshakes

They first ran on the IO threads, which on a small node means the loop. 3,000 handshakes at once held a one-core node's
loop for 5.5 s, and 40 groups changed term. Any client could have done that, without a token. They now have threads of
their own, and the same storm causes no election.

A handshake took 2 ms of the server's CPU, ten times what I expected. The machine's OpenSSL configuration prefers P-384,
which OpenSSL 3.0 does in generic code. The node keeps to the system's policy. A driver that opens a connection for each
waiting call therefore collapsed when it began at 4,000 calls/s under TLS. At 1,000 calls/s, TLS cost the gateway and the
hosts 16-17% more CPU in one run, with the same median latency.

## Bugs found

| Found by | Bug |
|---|---|
| The handshake storm | above |
| Reading the code | under TLS, a read could send the last queued bytes without telling the owner, leaving a response unfinished |
| `request_parser_fuzz` | a last chunk that arrived in pieces tripped an assertion in Beast 1.81, in builds that keep them |
| A benchmark script | CLI11 set an absent `--tls` to false, so reopening a local cluster turned TLS off |
