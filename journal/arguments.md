# Fine times, absent arguments and the standard library

## The problem

Release 0.6.0 listed twelve known issues in the SDK's handling of arguments and numbers, half of them wrong answers. Most came from three guesses, which b837c4a is the last release to have.

| Guess | How it worked | What it missed | What it refused wrongly |
|---|---|---|---|
| Whether rounding a time to microseconds changes the answer | Each function ran up to five times, and patched operators of `std::chrono` hashed its comparisons | [Times in a `static`](bugs/second-run-shares-statics.md), [times compared as numbers](bugs/two-fine-times-cancel-out.md), [rates](bugs/span-between-two-fine-times.md) | [Harmless comparisons](bugs/end-of-day-is-refused-for-a-harmless-comparison.md), [long lists](bugs/mixed-runs-pass-plan-bytes.md) |
| Whether an empty optional is an absent argument or a null | [A mark inside libc++'s `optional`](absent-arguments.md) | Each algorithm that chooses between two optionals, until it was patched | [An argument that was tested against a null](bugs/tested-absent-argument-is-refused.md) |
| Whether a conversion within the library is meant | The build rewrote LLVM assembly, and knew the library's functions by their mangled names | [Constants](bugs/library-cuts-doubles.md), [sorts](bugs/sort-cuts-two-doubles.md) | [The service's own casts](bugs/own-cast-ends-the-call.md) |

Each asks what a programmer meant, which no run shows. So the service now says it. The commit that made the change removed 1,285 lines from the SDK's headers and the command, and added 274.

## Times

| Option | Outcome |
|---|---|
| Round up, or down | Wrong for `<=`, or for `>=` |
| Refuse finer times everywhere | Right, but it turns away every client whose clock has more than six digits. A `Time` argument does this |
| `sys_time<nanoseconds>` | Ends in 2262, and the differential test already asks up to the year 9999 |
| The same in 128 bits | No code of our own, but `time_since_epoch().count()` would grow a thousandfold, unseen, in a service that follows the refusal's advice. Each comparison with a cell would multiply in 128 bits |
| **A `Time` and the nanoseconds after it** | Chosen, as `Instant`. A comparison takes two integers. A filter rounds as its operator needs, so hosts still see microseconds |

The plan was to let an `Instant` only compare and move. But 0.6.0 answered services that limit a window's length or divide by it, and `to.floor() - from.floor()` would have brought their errors back.
So the difference is an exact duration of 128 bits. It has no `count()` and no JSON form, for the reason above.

The first version only hid `count()`. The library's operators then gave plain nanoseconds back for `span / 2`, and `span / days(1)` was an `Int128`, which a `Sum` does not take. The span now has its own arithmetic.
`std::chrono::abs(span)` and a product with a `double` still give the library's durations, in nanoseconds.

A leap second is refused. 0.6.0 took it as a bound of `>=` or `<`, but it has no distance to other instants, and a day later it does not exist.

## Optionals

A handler has seen no rows, so its empty optionals are absent arguments. A reducer's end the call unless `if_given` wraps them. The filter remembers the column that it left out, and only a plan that `reduce` returns is checked, so there is no global state.

This has two costs. The mistake shows only when the optional is empty, since one `filter()` serves both functions and the compiler cannot tell who calls it. And `amount >= all.largest.value()`
passed no row for a measure of no values, but now ends the call. Keeping that needs a mark or a type for measures, and [both](bugs/conditional-filter-passes-no-row.md) [gave wrong answers](bugs/measured-bool-turns-true.md).

## Numbers

| Check | Now | Why |
|---|---|---|
| The compiler's sanitizers, and its errors for implicit conversions of doubles | Kept | They are the compiler's own, and name the line. A conversion that is meant needs a cast |
| `lround`, `lrint`, `atoi`, `atol` | Kept | C gives them no result beyond 32 bits |
| `strtol`, `strtoul` | Deleted | C gives them one, and a service that tests `ERANGE` was refused |
| `value_or`, and doubles within templates | Deleted | They patched or rewrote the library |
| Conversions to and from `Int` | Added | It is the SDK's own type, and `value_or` cut it |

So some services that 0.6.0 stopped with `overflow` now answer what their C++ computes.

## What a node cannot know

- **A fraction that the library cuts**, in a constant or a comparator. `optional<int64_t> x = 2.5` and `= 2` compile to the same module, and a sort of doubles by whole numbers is a fair way to group them into bands. The answer is the one that the source has in any C++.
- **What an earlier SDK did inside a deployed module.** The host gets a well-formed plan or partial that a right service could have made. Refusing all such modules would stop every service at an upgrade, so [`status` names them](bugs/earlier-sdks-keep-wrong-answers.md).
- **Whether a proxy has decoded the path.** It sends `/to/%2F9jQ` on as `/to/9jQ`, byte for byte another valid request. Requiring `Tallyhost-Path` would refuse every plain client that has no proxy. [The header and the query](bugs/proxy-decodes-the-path.md) are both safe.

## Cost

`tallyhost build examples/risk`, three times each in turn on a busy machine, before builds were cached. Calls were not timed.

| | b837c4a | With this change alone |
|---|---|---|
| The module | 683 KiB | 612 KiB |
| CPU for the build, s | 17.7, 16.5, 18.2 | 15.2, 17.4, 15.6 |
