# Holding `row` and `key` to keeping no state

## The problem

A host reuses partials only if what a row adds depends on no other row. Until 0.6.0 the service promised that with a mark, and audits tried to catch a false promise.
Tried from outside, a false mark gave 45 wrong answers of 300. No audit can decide the question, so the sandbox now makes it true: the runtime owns the loop, and
every row or key, a *turn*, starts from the same machine state. [The guest ABI](../docs/internals/guest-abi.md#rows-and-keys) has the rules.

A prototype had shown that a write barrier can be quick, and that a static check of the call graph refuses 7 of 13 ordinary functions. It had one fixed layout of columns,
no nulls, no caps and no `key`, and it compiled the whole module twice.

All times are from a shared AMD EPYC virtual machine whose load was 45 to 70 on 32 cores. They are the least of 60 short runs; the medians were 1.5 to 2.3 times as long.

## Where a turn may write

| Option | Verdict |
|---|---|
| Protect the pages, and reset those that were written | Not built. A fault or a system call costs a microsecond, and a row a nanosecond |
| Log every write, and undo it after the turn | Not built. `malloc` and local statics would just work, but so would `static int seen; ++seen`, in silence and with a result that its author did not mean |
| The SDK's stack as the scratch, as in the prototype | It leaves 32 KiB each for stack and heap, and `key` needs a heap up to its memory cap |
| **A scratch above the frozen memory** | The stack grows down from its middle and the heap up, so all that is written lies in one range, and the guard pages bound it above |

The barrier and the record of what to wipe are one thing, a window around that middle. A write inside it costs two comparisons. Any other takes a call that widens the
window or traps. A turn that writes nothing pays one comparison, and a window of up to 1 KiB stays open for the next turn. `errno` cannot be moved into the scratch by the linker, so
the guest names that one word, and only the slow path knows of it. A function-local `static const` traps, with a message that says to move it to namespace scope.
Of the library that we tried, `stoll`, `stod`, `std::function`, virtual calls, containers and sorts work. Two uses trap, since they do write a global: `std::lgamma`, which sets `signgam`, and a copy of a global `shared_ptr`.

Three ways to see another row turned up while we wrote this, and each has a test:

- A used instance keeps its pages open past the memory's end, so `th_prepare` could write into the coming scratch. The first turn would have seen that, and later ones zeros. It is wiped after `th_prepare`.
  To pay for that, the instance's next reset passes over the scratch, which the last turn has left clean.
- A null string has code 0, which is some other row's string. Nulls get a code of their own before the loop sees them.
- A slot that was a place in a column would have told a row its position. Slots count from 0 in each turn, and the host keeps them valid when it takes a full column.

Two things still differ between turns, and neither can change a value that valid code computes. An access beyond what a turn has reserved traps or not, depending on what earlier
turns reserved; if not, it sees zeros. And WebAssembly leaves the payload of a NaN from arithmetic open, so two copies of one function could give different bits there.
The second did change answers, and [has been mended](row-digest.md#a-wrong-answer-on-the-way).

## Making the barred copies

We copy the C that wasm2c writes, and not the module's IR. wasm2c writes one instruction a line and reaches all state through the word `instance`, so the rule is short: a line with that word
must be of a known form, or the module is not compiled. That failed closed at once, on a line that we had overlooked after indirect calls. In the IR, an overlooked instruction would have passed.
C also lets the loop keep a turn's counters in a local struct, which the compiler folds away.

Only what a turn can reach is copied, with an indirect call reaching every function of its type. In the risk service that is 59 of 595 functions and four loops, 74 KB of code beside 313 KB.
Half of it is `malloc` and the formatting of failures. The unbarred original of a turn's function begins with an import that traps, so nothing of it is left to compile.

| Seconds of CPU to compile the risk service, three runs in turn | | | |
|---|---|---|---|
| 0.6.0's tool and module | 9.2 | 9.6 | 8.9 |
| This tool, 0.6.0's module | 8.3 | 9.0 | 8.3 |
| This tool, the module with `row` and `key` | 7.4 | 7.1 | 7.1 |

## The loop

The summary emits a key and four values for each row: five stores, so the floor is about 1 ns. `turns_bench` measures the loops without adding up.

| ns a row | Summary | Sum by an integer |
|---|---|---|
| The prototype, with its one layout | 0.98 | 1.10 |
| Each column with its own count in memory, and each emit checked | 3.5 | 1.8 |
| **In lockstep** | 1.7 | 1.06 |

We guessed that the first version was slow because its columns, 90 KB, overflow the first cache. A model of the loop in plain C said no: with 256 rows in place of 2,048 it took the same 3.2 ns.
It was the number of instructions, and no one part dominated:

| The model, ns a row | |
|---|---|
| As built | 3.22 |
| Without the record of slots and the reset after a turn | 2.97 |
| With the counts in registers | 2.63 |
| Without the checks of form and room | 2.47 |
| All three | 1.55 |
| And without storing which entry a value belongs to | 1.24 |

Lockstep gets nearly all of these at once. While rows emit alike, their columns share one count, a value's entry is its own place, and the emits are checked once for the chunk.
The first row that differs is abandoned and taken again by the ordinary loop, which is sound just because a turn leaves nothing behind. The price is a second copy of short functions,
and 0.2 ns for a chunk that falls out of step (2.0 against 1.8). What is left to the prototype, we think, is that we store a count's ones, keys of 64 bits and the places of entries.

| Other paths | ns |
|---|---|
| A row that emits from a function that is not inlined | 5.4 |
| A row with a tuple as its key, built on the stack | 8.4 |
| `key`, for each key and for each row | 6 and 1.3 |
| A run of one row, with its instance and columns | 1,700 |

## What the host does not know

Sketches and exact float sums stay in the guest, which emits the index and value that it would have added. The host only merges by sum, minimum and maximum, so each sketch is written once.
The plan first had an order for each ranking too. Nothing ranks from the lowest yet, so we took it out; it can be appended.

`key` merges its inputs inside the compiled loop, and a key may span chunks, so a huge key needs no memory of its own. Scans sort their keys only for a stage with several inputs.

## Tried from outside

A tester, a model that wrote none of this code, read the barrier and then tried to carry state past it at 52e0f95b. Each attempt emits a value that must be the same in every turn.

| Attempt | Through | Outcome |
|---|---|---|
| A `static`, a `thread_local`, globals and their containers, `shared_ptr`, a mutable `std::function`, `rand`, `strtok`, `malloc`, `mutable` arguments, `memset` and `memcpy` of a global, `memory.grow` by 1 and by 0 | C++ on a node, as `row` and as `key` | Refused, naming the function |
| Reading a measure or a tally of the `Partial`, also through a cast | the same | Refused |
| `errno`, a global of the module, uninitialised stack, `alloca` and heap, freed blocks, the addresses of `new` and of an entry, `memory.size` after a large block | the same | The same in every turn |
| The raw value of a null of each of seven types: in memory, in blocks, and after updates | the same | Always zero |
| `key` by a bool, both integers, a string, a time and a decimal, alone and joined, with keys that span chunks | C++ on a node | Equal to a model |
| A change in just one of 70 turns, at each position in the vectors: wide globals, locals, `memory.copy`, `memory.init`, stores across the window's edge | Hand-made modules, now in `turns_test.cc` | Reaches no other turn |
| `th_prepare` drops a segment, or asks about the partition | the same | Lasts for one run; refused |
| Heap that only an earlier turn reserved | both | Traps or reads zeros, as described above. So earlier rows decide whether such code is refused, but no value |
| The sign of a NaN, in 45 random expressions over 203 equal rows | C++ on a node | **Three expressions gave 103 rows one sign and 100 the other.** One row had left lockstep, so later ones ran in the other copy |

Thirteen NaN expressions that were chosen by thought had shown nothing. It took random ones, and a row that falls out of step.
Since 740743ce [every NaN of a turn has the same bits](row-digest.md), and all these attempts held at 0d09ed7f.

### Keys of two parts

`entry_pair` came later, and the tester tried it at 87a2ec45. It leaves a string as its code in the chunk, and keeps the parts in columns that earlier turns have filled, so either could have shown another row. Neither did.

| Attempt | Through | Outcome |
|---|---|---|
| 32 random functions that mix the four forms of a pair with other keys, choose the form by a cell, call indirectly, leave lockstep, fill the columns, and add to a pair after its chunk has gone | Hand-made modules, in `turns_test.cc` | Keys and slots equal those of each turn run alone, in chunks of four sizes |
| A cell of another input or column, or one before a key's first row or after its last | the same | Refused |
| The address of an entry; strings with zeros that would run together; more entries than slots; 10 to 3,000 values a side | C++ on a node, in `tests/sdk/test_pairs.py` | One address, and sums equal to a model |

Two planted faults showed that the random functions can fail: a part that was left from an earlier turn, and a column that was taken for one form by its two ends. The earlier tests of pairs passed with both.

## Deleted

The literals and compared numbers that fed the trial of joins, the depths of `next_partition`, `offer_rows`, and the extremes that came with a chunk. Commit 6213fea1 was the last of this work to have them.
