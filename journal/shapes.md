# The shapes `row`, `key` and `partition` in the SDK

## The problem

Up to 0.6.0 a stage had one function, `partition`, and could promise things about it that nothing can decide: that its rows add up (`additive`, `combine`), and that its inputs join only by the partition key.
[Audits](rare-rows.md), [checks in `Map`](slips.md) and [a trial on made-up rows](join-trial.md) guessed at these. The release still listed eight ways to a wrong answer through them, and four kinds of right stages that they refused.

So a function now gets only what its promise allows. `row` sees one row and `key` one key, and neither can keep state or read its `Partial`. [The sandbox enforces that](row-barrier.md), and [the host adds up](adding-up.md).
This file is about how a service spells it, and how the SDK turns that spelling into the sandbox's imports.

## Adding to a `Partial` that is not there

The host adds up, so `out.spend[m] += x` must become two imports. We wanted that line to stay as it was, and `Sales& sales = out.by_product[p]; ++sales.orders;` too.

| Option | Outcome |
|---|---|
| A write-only type, such as `out.add<&Partial::spend>(m, x)` | A read would not compile. But C++20 cannot derive a struct with the same member names, so every service and every helper would change. Not built |
| A real, empty `Partial` for each row, sent on at its end | The simplest. But an array of 1,024 counts would be cleared and searched for each row, and a read would quietly give zero. Not built |
| **A reference to an address beyond the memory** | Chosen. A measure whose own address has the top bit set calls an import. A read fails with the function's name, and a copy or an assignment traps |

The address must say which measure it is, and which entry. The host numbers measures densely, while an address holds an offset. The table between them cannot be `constexpr`, since `TH_FIELDS` gives references and not pointers to members.
So `th_prepare` fills it, and it is read through functions that are marked `const`. Each turn begins by *assuming* what they return, and the optimiser then puts constants wherever the service's code is inlined.
Elsewhere the table is read, which is slower and as right.

All timings here are from `risk_bench`: 100 partitions of 2,500 rows, with adding up and the merge, in three runs in turn on one core. The machine was under a load of 60 to 80, so allow 40%.

| ns a row | Summary | Top accounts | Top merchants |
|---|---|---|---|
| `row`, reading the table | 16.9, 17.0, 18.0 | 17.8, 17.5, 19.7 | 16.7, 16.2, 16.2 |
| **`row`, with the assumptions** | 5.7, 4.1, 5.7 | 15.5, 15.6, 16.4 | 8.0, 7.3, 8.0 |
| The same without the check of a `LocalTop`'s key | 5.7, 5.8, 4.0 | 9.6, 16.3, 10.0 | 11.3, 8.2, 7.7 |
| 0.6.0's module, with all partitions in one instance | 1.9, 1.2, 1.3 | 3.2, 4.0, 3.0 | 6.4, 4.1, 3.9 |

These are with the host's first adder, of commit 04948521. With it a row cost two to five times what the guest's hand-tuned loops did, mostly on the host, since the loop alone takes under 2 ns.
The check of the key is within the noise: with an instance for each partition it gave 12.2 to 13.7 ns, against 12.1 to 13.7.

A compile error for a read would be better than a trap. We considered `__attribute__((error))` on the branch that survives inlining, and left it out: whether a service builds would then depend on the optimiser.

### References that outlive the host's slots

The host keeps 64 entries of a turn valid, but a key with a million rows makes a million, and any reference to them may be used again.

| Option | Outcome |
|---|---|
| Refuse the use of an old reference | Refuses `auto& a = out.x[k]; auto& b = out.y[k];` from a key's 33rd row on |
| Hand out real values after the 64th, and send them at the end | Our first plan. But a pointer that is either real or remote would hide the constants from the optimiser, reads would stop failing, and 128-bit sums would need another import |
| **Number the later keys in the guest, and enter one again when its reference is used** | Chosen. The number goes into the address, which has room for 1 GiB of values |

## The spelling

- **`k` is declared in `rank(args, out)`,** whose body is the old `out.spend.keep(args.k)`. It runs on an empty `Partial` where the plan is made, and must leave it empty. A new kind of ranking is one more call there, and one more field of `abi::Rank`.
- **Each `Group` names its partition column.** A separate parameter for the key could not be told from a scalar argument. This way the compiler also checks that the tables have one type of key.
- **Several `row`s are listed in `Inputs`,** since C++ cannot enumerate overloads. One that is left out would silently never run, so the SDK probes for it with a value that converts to every other `Row`.
- **A `Text` lasts for one row,** also in `key`. In `partition` it lasts for a chunk, so the same slip passes on small tables and fails on large ones.
- **`Lookup::find` and a `LocalTop` ask the host whether a key is this partition's.** They used to remember every key that they had seen.

Two wrong guesses showed only in use. We first required every `row` of a stage with a `LocalTop` to read its key, and the differential test drew a right stage whose second table never touches the top.
And our errors came from deferred templates, whose notes ended inside the SDK, while the warning for the marks was a deprecation, which a system header hides. `TH_ROUTE` now asks for them at once, so they show the service's line.

## What `partition` lost

It now gets a fresh instance for each partition. We deleted what paid only across partitions or for slices: the dense sums, the screen, the bar of a `LocalTop`, listed rows, sums by code, and the extremes of a chunk.
The checks of joins went too. Commit 04948521 is the last that has them.

We first deleted the cache of recent strings and the batched index as well, and asked the host about every key of a `LocalTop`. That made a service that is only rebuilt far slower, so we took those three back.

| ns a row, 0.6.0's source, an instance for each partition | Summary | Top accounts | Top merchants |
|---|---|---|---|
| Built by 0.6.0 | 2.4, 2.4, 2.4 | 17.1, 17.3, 17.4 | 16.7, 16.2, 18.1 |
| With all of it deleted | 29.6, 31.1, 31.5 | 47.9, 47.7, 52.7 | 28.3, 26.7, 40.3 |
| **With those three back** | 8.7, 8.6, 8.6 | 13.2, 13.5, 14.9 | 15.6, 15.5, 15.2 |

The summary shows the cache alone, and the merchants the index alone. A `LocalTop` has since begun to ask about its `k` winners, which is not in these figures. The risk service's module shrank from 700 KB to 496 KB.

## What is left

- A join by another column, written in `key`, sees one key's rows and so finds few matches. That is what it says, and `tallyhost test` shows the same answer as a cluster.
- A `LocalTop` of `row` or `key` that ranks by a `Sum<double>` or a sketch sends every key, since the host cannot rank those. `partition` still cuts it.
- The heap of a turn rounds sizes up to powers of two, so a `key` that holds much can need twice the memory that `partition` would.
