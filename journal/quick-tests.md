# Quick tests

`./dev test` took 52 minutes on 32 cores, so commits went out without a full run. The goal was 20 minutes with warm caches and 30 with none,
with every check kept. b837c4a is the last release with stages that ran in turn.

All figures below are from a 32-core AMD EPYC that other builds and tests kept at a load of 30 to 150. So they are CPU-seconds
where possible, and each is from one run. Whole runs on an idle machine are not among them.

## Where the time goes

| Work | CPU-seconds | From |
|---|---|---|
| The release build, with tests | about 4,000 | 680 files, at 5 to 6 s each in a sample |
| The build under ASan and UBSan | about 7,500 | 1.9 times the release build, in four files |
| The builds for TSan and the fuzzers | about 7,000 | a guess, from their numbers of files |
| clang-tidy | about 5,000 | 705 files, at 7.2 s each in four files |
| 2,000 seeds of the simulator | about 4,100 | 2.04 s each in 12 seeds |
| The system tests, with few guests cached | 4,955, and their nodes' | one run; most of what was seen running was clang |
| The tests of modules, and the simulator's scenarios | 215 and 211 | one run |

That is about 33,000, and the nodes and the sanitized tests come on top. So 32 cores need at least 17 minutes with no caches, however the
work is ordered. With warm caches the first four rows go, and the longest chain is probably that of the timed tests, which took 630 s under load. The old run took three times the
bound, since stages that wait and stages that compute never overlapped.

## What each change gains

| Change | Before | After |
|---|---|---|
| Objects kept by content: `tallyhost test` on the template, in a new folder | 16.6 s of CPU | 0.35 s |
| ccache for the services that CMake builds: `risk.wasm`, in each of four build folders | a whole compile | 0.2 s |
| Native code kept for tests: a test that deploys `risk` | 15.2 s | 5.2 s |
| The SDK's header precompiled: parsing and instantiating the template | 4.7 s of CPU | 1.0 s, after 5 s once |
| TSan builds only the two test programs that it runs | about 730 commands | 511 |
| A service's files compile side by side, up to eight | | not measured |
| One graph; 20 workers instead of 8; the longest first | | not measured apart |

## Decisions

**Priorities, not a count of cores.** A cluster uses 2% of a core and then wants three at once, so no fixed share suits it.
Builds and sweeps run in the kernel's idle class and take what is left. Niceness 19 was not tried: a node's own scans run at 10, and some threads lower still.
The price showed on the busy machine, where the linters took 232 s for 15 s of CPU. Hence `--nice`.

**Timed tests get eight cores,** and the other steps are moved off them and back. Idle-class work would barely delay them, but it would share their caches.

**The tests' data stay on disk.** In memory a sync would cost nothing, which would change the timing of every fault test.
Beside 28 clusters and the builds, a sync took 1 to 3 ms in the median and 70 ms at worst.

**Nodes get no cache of native code.** Whoever could write to its folder could run code outside the sandbox. Tests put a stand-in for clang
on the nodes' `PATH`, keyed by the generated C. So the module's validation and translation still run in every test.

**Objects are kept, not modules.** Linking takes 0.08 s, and then no library can be stale. The compiler lists a source's files anew each time
(0.14 s; preprocessing takes 0.29 s), so a header that appears is seen. ccache does the same, but the bundle would have to carry it.

**No precompiled header for the runtime.** It saved 0.1 to 1.0 s of the 2 to 9 s of a file, and about as little in clang-tidy, and it would hide missing
includes. `-O1` under ASan saved 0 to 17% of the compile, and would check other code than is shipped.

## What went wrong

- The first cache kept no build that warned, so that the warning would be shown again. Tests with one unused variable then compiled for
  10 to 30 s in each case. Now the messages are kept with the object.
- Files that share a fixture were split into batches of a minute. Each batch compiled the same service at the same moment, and one file took
  3,558 s of workers' time. Now a file's shared tests are one batch.
- The tests' own `tallyhost build` ran at normal priority, above the nodes' compilers. At a load above 100, a deploy of differential seed 7 got no answer in 90 s.
  That is the likely cause, and not a proved one. The harness now runs those commands at the priority of a node's scans.
- Two tests with the same secret and node ids ran at once, and each node took the other for its own earlier copy and removed its boot memory.
  Each worker now has its own folder for that.
- With eight jobs on four busy cores and the simulations at niceness 5, another deploy got no answer in 90 s, probably for the same reason.
  So `--nice` is for warming caches, more than for a verdict. In that run the tests of `quick` (966 system tests among them) took 340 s and
  1,116 s of CPU without their nodes', which would be 140 s of eight cores.

A test of oversized wide rows timed out in two runs that had other work beside them. We first gave it cores of its own, which did not help. Its body needed most of a write's deadline, as the search for a line of totals
added every null to a `long double`. Without that, the test takes 16 s where it took 28.

## Whole runs

The first, with cold sanitizer builds and beside other work, had passed all but clang-tidy after 40 minutes. Its simulations under ASan took 24 of them: two tests each needed one core for 15 minutes in the idle class, and the
60 seeds waited behind them. At normal priority and beside the seeds, on a quieter machine, they took 6 minutes.

| Step | CPU minutes |
|---|---|
| The builds for ASan, the fuzzers and TSan, cold | over 109, 98 and 64 |
| The simulator's tests and 2,000 seeds | 91 |
| The tests of modules under ASan; its simulations and seeds | 43; 35 |
| The system tests | 42 |

## An edit to a passing `tallyhost test` in 4 s

It took about 10 s, down from 16: 0.5 s of our own, 1.9 s in clang's front end, 4.3 s in its optimiser and back end, and 3.3 s for native code.

| Option | C++ to Wasm | Wasm to native | Sum, with 0.5 s |
|---|---|---|---|
| As built, `-O3` | 6.4 s | 3.3 s | 10.2 s |
| Eight partitions of native code, not four | 6.4 s | 2.9 s | 9.8 s |
| Native code at `-O0` | 6.4 s | 1.9 s | 8.8 s |
| `-fpch-codegen`, which compiles the SDK's inline functions once, in 8.5 s | 4.8 s | not measured; 9% more code | |
| That, `-Oz`, and native code at `-O0` | 4.2 s | 2.9 s | 7.6 s |
| That, and both at `-O0` | 1.4 s | 3.9 s | 5.8 s |

None reaches 4 s, and the quickest would test other code than a node runs, with other uses of the stack and of `cpu_ms`. So none was taken.
Only 30 of the 187 KB of the template's symbols name its own types. So the rest is now compiled once.

### The common code, compiled once

`-fpch-codegen` had gained little because clang still generates and optimises every function of the header that the service can reach, in case it may be inlined: 4,245 of the 5,657 functions. It skips those that are
marked `noinline`. These are single runs on five cores of a busy Intel Xeon virtual machine, where the earlier way takes 14.3 s.

| Change | Its step, before and after |
|---|---|
| `-fpch-codegen`, with the header's object kept by content | C++ to Wasm: 11.0 s; 8.5 s |
| The module's exports are `noinline` | 8.5 s; 6.5 s |
| So are 22 more large functions that read arguments, write JSON and make plans | 6.5 s; 5.0 s |
| For `tallyhost test` alone, the native code is compiled as one file for each core | all: about 8.3 s by subtraction; 7.5 s |

The traces of all 14 `row` functions of `risk` and `payments/desk` are the same as before, and the modules' sizes differ by under 0.4%. The first build with a new SDK takes about 10 s longer.

In turn on eight idle cores of an AMD EPYC virtual machine, an edit took 9.5, 12.5 and 10.0 s before, and 4.8, 5.8 and 5.9 s after.
**So the wait is halved, and 4 s is still missed.** What is left of the C++ is the templates of the service's own types, 1,400 functions that one thread instantiates and optimises. Reading arguments through a table of
fields, in place of a template for each struct, would save about a quarter of those.

Two things went wrong. The common object called its constructors through weak aliases, which are never inlined, so `risk` had 1,306 functions for 781. And ThinLTO, which was to compile the native parts side by side,
silently became one serial compile, since clang writes no summary when its own passes are off. Each part is now linked by itself first.

### What no service needs for itself

We had taken the rest for the templates of the service's own types. The dominators of the call graph of clang's unoptimised output showed otherwise. Most of the template's 3,220 functions were the standard library's:
one `push_back` or one initializer list in a template brings in 25 to 70 of them, even if its vector's type is the same for every service.

| Moved into functions that are compiled once | Functions under it before, about |
|---|---|
| The copies, moves and destructors of `Filter`, `Plan` and `StageCall` | 400 |
| Describing a stage for the manifest | 490 |
| The bound of a filter, which was a vector of at most two values | 160 |
| The memory of a `StableVector` | 230 |
| Reading arguments, now through a table of fields | 196, of which 112 are left |
| Sorting a tally's keys, and reading a partial's framing | 120 |

| Change | CPU, before and after, in single runs on the busy Xeon |
|---|---|
| Those, which leave 1,415 functions | C++ to Wasm: 3.8 s; 1.8 s |
| `immintrin.h` declares only the target's instructions | each of the eight parts of the native code: 0.85 s; 0.62 s |
| Showing partials is switched on by a type and not by a macro, so `test` and `build` share the compiled SDK | the first `build` after a `test`: 27 s; 3.2 s |

The traces of all 25 `row` functions of the four examples are unchanged, and the modules have 12 to 26% less code. Calls pay nothing for it: in 1,500 alternating calls of three kinds on one node, the handler and reducer of the new `risk`,
compiled in parts, took 96 to 100% of the time of the old one, compiled whole.

In turn at a load of 60, an edit took 6.1, 11.1 and 5.4 s before, and 5.5, 5.1 and 3.7 s after.
On eight cores of that Xeon that were idle when the runs began, an edit of `row` took 4.3, 3.9, 4.8, 4.6 and 5.7 s before, and **3.0, 3.1, 3.7, 3.6 and 4.9 s** after. Other work had priority on those cores, and both builds slowed down together.

In a trace of 2.9 s, finding the cached parts takes 0.3 s, the C++ 1.3 s, linking and translating 0.2 s, and the native code 1.1 s. Its longest part is the one with the loops, which has a guarded copy of `malloc` that no `row` can use.
Generating that part's code on three threads gained too little to tell from the noise.

Compiling in parts had also left a flaky test behind. The tests' stand-in for clang kept every file that appeared during a command, which now included the objects of other parts. On a hit, eight `tar`s unpacked the same files,
and one sometimes found that its file existed. That failed 2 of 121 warm compiles. An entry now has only its command's output, and none of 121 failed.
