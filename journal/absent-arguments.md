# Telling an absent argument from a null

This describes the releases up to 0.6.0. [`if_given`](arguments.md#optionals) has replaced the marks.

An absent argument turns its filter off, and a null key or a measure of no values must not. Both are an empty `std::optional`, and reducers copy them freely.

| Release | Way | What went wrong |
|---|---|---|
| 0.3.0 | Knew a member of the `Args` by its address | Refused copies, and trusted a null that was passed on under an argument's name |
| 0.4.0 | Ran the reducer again with made-up values | Right reducers trapped on them, and a check of the value hid a null |
| 0.5.0 | Marks the absent arguments | See the limits below |

`detail/marked_optional.h` replaces one inner layer of libc++'s `optional` with one that has a further flag, in what was padding. Copies, moves, assignments and conversions carry the flag.
Nothing but the SDK sets it, on the absent arguments of a reducer. So a marked optional is an absent argument. A measure of no values has [another mark](bugs/conditional-filter-passes-no-row.md), which only lets a direct comparison with it pass no row.

- **The mark is on the argument, and not on the null.** An optional that is made anew has no mark, as in `high ? optional(*high + 1) : nullopt`. After a null it ends the call. The other way round, it would turn a filter off.
- **A type of its own was rejected.** For measures it [changed how services convert and deduce them](bugs/measured-bool-turns-true.md). For arguments it would break every service with two rounds.

Its limits:

- An empty optional that is computed from an absent argument has no mark either, so after a null of a like type it ends the call. The message names the spelling that passes every row.
- Code that orders an absent argument against a null may go on to choose either. So each argument's mark has a number, and such a comparison voids it on all copies. If that would end the call, [a run with the other outcome](bugs/tested-absent-argument-is-refused.md) tells whether it only guarded an answer.
  The SDK's own `std::min`, `std::max` and both forms of `swap` keep the null and void nothing.
- It depends on the names within libc++ 19, the only library that services are built with. If another version changes them, the SDK does not compile, or `tests/sdk/test_absent_arguments.py` fails.
