# Exact quotients in SQL

`/` gave a float, so `round(1.15 / 2, 2)` was [0.57](bugs/quotient-rounds-as-a-float.md). Money is mostly divided in order to be rounded. 305858cc is the last commit with that meaning at the newest level, and with the plans of level 1.
Keys, extremes and divisions by zero have [changed since](travelling-quotients.md).

| Option | Outcome |
|---|---|
| A decimal of a fixed scale, as PostgreSQL has | A row's cell has 64 bits, and 16 more digits leave room for none. It also rounds twice: `floor(1.0 / 3 * 3)` is 0 there |
| Rewrite `round(a / b, n)` into integers when planning | Misses `amount / 100 * 2.9` and `coalesce(a / nullif(b, 0), 0)`, and the cross products overflow where floats answered |
| Round every float by the digits that it prints | Mends one division. `1.15 / 2 * 100` is 57.49999999999999 |
| A type whose cell is the nearest float, with the exact fraction beside it | Chosen |

Whatever sums, groups, sorts or prints reads the float as before, so partials and slices have no new format. Each operation is computed on floats first, and then corrected wherever its arguments have exact values.
So infinities, NaN and signed zeros need no rules of their own. A fraction is two 64-bit integers, or else lies in a list of long ones. It is never reduced.

- **A rounded quotient is a decimal only if no divisor can be zero,** which `plan/facts.cc` works out. A decimal has no infinity, and a null in its place would drop the row from a sum in silence. Always keeping the float would merge the
  groups of `floor(id / 100)` for large ids.
- **The others still add up exactly.** Their units are whole floats, and a sum of floats is exact. Without that, 0.10 and 0.20 gave 0.30000000000000004.
- **A rounded quotient times a decimal is a quotient again.** As a decimal, `round(amount / fx, 8) * fx` passed 64 bits at 92,000 and was refused, where floats had answered. Its sum is taken in two exact parts, before and after the point.
  Its key, minimum and maximum are floats. A rounded value that by itself passes 64 bits, such as `round(big / 7, 2)`, is still refused: floats printed wrong digits for it.
- **`IN` looks a quotient up by its float,** and checks that it has no further digits. Comparing item by item had limited a list to 100.
- **A key, a minimum and a maximum travel as floats,** and are rounded by the digits that they print. That is right whenever the quotient has up to 15 digits. Arithmetic on them is that of floats.
- **The coordinator chooses the meaning,** by the catalog's level. At level 2 it makes 0.8.0's plans, for groups too, so an answer has one meaning whichever releases its hosts run. The type is part of the function's hash, so no
  slice of the old meaning serves the new. A plain `sum(a / b)` has the same function at both levels, and keeps its slices.

## Against PostgreSQL 15

Twelve usual formulas, such as fees, conversions and rounded averages, agreed in all of 4,000 values. 200 random expressions of `test_exact_quotients.py` agreed in 59,885 of 60,000.
In the other 115, ours equalled Python's fractions and PostgreSQL's did not, as it cuts each quotient to some digits.

## Cost

A first sum over a million rows on one node, by the client's clock, the best of nine in each of two runs on a busy machine:

| Sum of | ns a row |
|---|---|
| `round(amount * 2.9 / 100e0, 2)`, in floats | 161, 134 |
| `round(amount * 2.9 / 100, 2)` | 207, 188 |
| `round(amount / 100 * 2.9, 2)` | 279, 251 |
| `amount / 100`, whose plan has not changed | 199, 198 |

Most of each figure is not arithmetic, as the last line shows. The exact value seems to cost 50 to 120 ns a row. Nothing was done about that.
