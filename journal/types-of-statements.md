# Types follow from types

The planner takes facts from values: it folds constants, and types an integer by its bits. That is what makes scans cheap, and it gave PostgreSQL's clients wrong types for parameters, results and times.

## Parameters and results

| Option | Outcome |
|---|---|
| A second type checker over the syntax | Not built. Every function's rule would be written twice |
| Stand-ins with extreme values | Not built. `$1 - $2` would fold to zero |
| **Stand-ins that stay unknown** | Taken. Folding one gives another, with the bits that its operation allows, and no value is checked |

A statement is bound for three purposes: to type its parameters, to describe it, and to run it. A session's answer takes the exact types of its description, so the two agree by construction.

"The widest use wins" was the first idea for a repeated parameter. It is wrong for `ts >= $1::date and ts < $1 + interval '1 day'`, so the first use in the text wins, as in PostgreSQL.
An untyped parameter that is used once, without a cast, stays a quoted constant. Typing it too would refuse `ts - $1` with a time, and turn `$1 + 1` into a `numeric`.

## Instants and local times

They were two types only outside UTC, and in UTC the syntax was asked. Now they always are. In UTC a conversion keeps the cell, and a scan's filters look through it, so windows and the plans of instants are as before.

## Days and hours

A cell has 64 bits, of which an interval's length needs 59, so its days cannot travel with it. A second type of interval would have changed what hosts check.
Instead a constant keeps its days, and the term of any other interval says how they follow: none, all that fit, or another term. Aggregates, windows and subqueries pass on the rule of their values.

Where no rule holds, as in a column with both `'1 day'` and `'24 hours'`, the first version refused the statement. That refused answers that were right, all year. Now both readings are computed, and the call ends only where they differ.
What remains is in [the open bug](bugs/array-forgets-the-hours-of-an-interval.md).
