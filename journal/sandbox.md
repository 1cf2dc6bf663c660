# The sandbox

## The problem

A call is 12 to 1,200 invocations of code that we do not trust, each a tight loop over a few thousand rows. So an invocation
must cost about a microsecond, a loop about what it costs natively, and a hostile function only its own call.

The starting design gave the frame, with its own figures: Wasm through wasm2c and clang (V8 ran a filter 2.5x slower, with
60 µs instances), a poll in every loop (0-8%), and a wipe by `memset` up to 1 MiB and by `MADV_DONTNEED` above. We kept the
first and replaced the other two. All figures below are from one core of a shared AMD EPYC virtual machine.

## Stopping a guest without polls

The starting design rejected a timer signal because jumping out of one hung inside a host import. That happens when the
signal lands in code that holds a lock. So we made sure that a guest never runs such code, and that the handler can tell:

- The library imports nothing, not even `memcpy`. Any address inside it is safe to abandon.
- The guest is a coroutine on its own stack. An import is a switch back to the host, so host code never has guest frames
  above it, cannot run out of stack because the guest recursed, and needs no `longjmp`.
- The handler acts only if the instruction is in the library and the stack pointer is in the guest's stack. The same test
  tells a guest's fault from a bug of ours, which still crashes the node.

The timer runs on the thread's CPU clock and is armed one tick at a time, so there is no watchdog thread and no system call
in an invocation, and a descheduled guest is not charged.

The guest's time in µs for the risk service, by `risk_bench`, best of five. The two rivals are the generated C, edited:

| | Ours | With a poll at each loop and function | With wasm2c's read barriers |
|---|---|---|---|
| summary, 100 x 2,500 rows | 623 | 653 | 658 |
| top-accounts, the same | 1,234 | 1,272 | 1,235 |
| top-merchants, the same | 1,183 | 1,268 | 1,210 |
| top-merchants, 4 x 2,500 | 53.7 | 60.8 | 53.0 |

Polls cost 3-13%. We expected more from dropping the barriers; it is within the noise (about 5% on summary), because the
module arrives already unrolled and vectorised.

The price is x86-64-only switching code, 40 lines of it. ThreadSanitizer holds back asynchronous signals until instrumented
code runs, so the handlers are installed beneath its wrapper.

## Resetting an instance

A top-K function grows by 2-4 MiB on every call. Giving that back and faulting it in again would cost more than its rows, so
grown memory stays mapped and open, and is wiped with `memset`.

| `invocation_bench` | µs |
|---|---|
| An empty invocation, with a 128 KiB image | 1.06 |
| One that grows by 1 MiB | 8.3 |
| One that grows by 4 MiB | 38 |
| One `next_chunk` of ten rows | 0.034 |

Open memory past the guest's size does not trap, so a guest could write there and a later one read it. Wiping only the
guest's own size would therefore leak. We wipe all that is open, keep one pool for each function so that a handler never
pays for a tally, and close memory that has been wiped for nothing, once that adds up to 16 MiB. Bounds checks in the code would
have kept the standard's exact trap, at a cost in every loop; we did not build them.

## Compile time

The risk service has 243 KB of code. The starting design's 2-3 s was for a far smaller module; ours took 7.3 s, too near the
10 s in which a deploy must be live.

| Passes | CPU s | Guest loops against -O2 |
|---|---|---|
| -O2 (commit f3068f2) | 7.3-8.0 | |
| -O1 | 6.4 | +1 to +4% |
| -O2 without vectorising and unrolling | 6.8 | 0 to +5% |
| Inlining, SROA, CSE, InstCombine, LICM and the loop vectoriser; chosen | 4.9, with code generation on four cores | 0 to +10% |
| The same without LICM and the vectoriser, and light code generation | 4.0 | +3 to +9% |

-O1 saved far less than we guessed: the time is spread over every pass, and 0.9 s is parsing.

## The gap to native code

We compiled the risk service's source for the host (`-O3 -march=x86-64-v3`, no sandbox, no reset) and ran the same
`risk_bench` on both. This was after the SDK's loops had been tuned, so the figures differ from those above. µs, best of eight:

| | Sandboxed | Native | Ratio |
|---|---|---|---|
| summary, 100 x 2,500 rows | 340 | 267 | 1.28 |
| top-accounts, the same | 1,041 | 901 | 1.16 |
| top-merchants, the same | 760 | 679 | 1.12 |
| summary, 1 x 50 | 2.8 | 0.7 | |
| A handler with 1,000 accounts | 37 | 28 | 1.36 |

The full -O2 closed 6 of summary's 28 points and at most 1 of the others'. Aligning loops, tuning for this processor and adding
GVN changed nothing. Huge pages for instances over 2 MiB took the best top-merchants run from 1,132 to 1,089 µs, on a machine too busy
for that to be more than a hint.

## Hostile neighbours

With eight clients on a function that loops, another service's calls all succeeded, the slowest in 79 ms. With the loop in a
*handler*, 24 of 63 were refused and the slowest took 708 ms: handlers queued first come, first served. They now share their
threads by route, as per-partition functions do, and `tests/sdk/test_user_code.py` floods all three places.

## SIMDe is not always right

wasm2c leaves vector instructions to SIMDe. A test that runs every numeric instruction against wabt's interpreter found six
where Debian 12's 0.7.4 gives wrong results: the four float `min` and `max`, `i32x4.trunc_sat_f32x4_u` and
`i16x8.q15mulr_sat_s`. clang emits these when it vectorises ordinary code, so they could have been silent wrong answers. The
tool now has its own.
