# Quotients that leave their expression

A quotient was [exact within one expression](exact-quotients.md), and a float as a key, an extreme or the column of a subquery. So an average of 0.575 was rounded to 57 cents one `SELECT` further out, and ids over ten fell into one group.

| Option | Outcome |
|---|---|
| Refuse arithmetic on a quotient that has travelled | Refuses `amount > (select avg(amount) …)`, which is ordinary use |
| Recover the simplest fraction from the float, and refuse if that was not the value | Needs no format. But it holds only while numerator times denominator is below 2^52, which an amount over a rate of eight digits passes |
| Send the dividend and the divisor | Hosts could no longer group by it, rank by it or count it. A formula has no single divisor |
| The exact value beside each cell of a relation | Every sort, hash, fold and window would need a second case, and hosts would still send floats |
| A text whose bytes sort as the value does | Chosen |

Only the last was built. Every node already groups, sorts, joins and sends texts, so none of them changed. `as_inputs` unpacks a column and `push_compute` packs one, and a scan packs its keys and extremes.
The text has the terms of the continued fraction. Those are the same for equal values without any reducing, and with every second term complemented they sort bytewise. Hosts need two new functions, so it starts with level 4.

- **What is only printed is never packed.** A statement's own columns become floats first. So does an extreme that nothing computes with, which keeps its stored sums and its top-K.
- **An aggregate of `x / 100` is that of `x`, divided once.** That makes such sums exact, which they were not, and faster.
- **Other sums stay sums of floats,** as their denominator has no bound. A percentile that hosts search for, and a top by an extreme, [still go by floats](bugs/floats-of-quotients-that-remain.md).
- **A division by zero is an overflow** [now](bugs/division-by-zero-gives-null.md), so every quotient has an exact value. The facts about infinities went.

## Cost

A node's CPU for a first scan of a million rows, the best of three alternating runs on a busy machine, in ns a row:

| Of `q = amount / qty` | 0.9.0 | Now |
|---|---|---|
| `sum(amount / 100)` | 23 | 10 |
| `sum(q)` | 26 | 32 |
| `sum(round(q, 2))` | 138 | 91 |
| `max(q)` | 58 | 20 |
| `round(max(q), 2)`, which is no longer stored | 53 | 133 |
| `ORDER BY q DESC LIMIT 5` | 64 | 127 |
| `GROUP BY k / 7` | 61 | 114 |
| `count(DISTINCT q)` | 200 | 404 |
| `amount > (select avg(amount) …)` | 38 | 49 |
| a join with each key's average | 707 | 1,031 |
| `sum(f::numeric)` of a float, which now has its printed digits | 29 | 124 |

`sum(q)` first took 89. The guess was the guard against zero, and computing its constant once for each batch brought only 74. The guard also makes the quotient nullable, and the count of its values was computing each exact fraction.

## Against PostgreSQL

The new random comparison ran 24,000 statements once, and one answer differed. It was PostgreSQL 15's: it loses the rows of a correlated subquery with a condition on a `DISTINCT` `rank()`, and finds them after `OFFSET 0`.
