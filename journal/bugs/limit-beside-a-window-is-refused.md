# A LIMIT without an order was refused beside a window or a second source

**Status:** Fixed, but for correlated subqueries.

**Found by:** the tester of the fixes of SQL. It was never released.

**How it showed:** On 700,000 rows, `sum(qty) over ()`, `unnest` or a cross join with `LIMIT 10` got `422`, and a join by two columns took 6 s.

**Cause:** [The order by time](limit-gives-the-oldest-rows.md) made every row travel by itself, where equal rows had travelled as one.

**Fix:** A first round finds the time of the nth latest row. Earlier rows are left out, or travel without their time if a window needs them. The bar is lowered until enough rows reach it. If none serves, a `LIMIT` that cuts no row loses its order.
Otherwise the join runs once without times, and the hashes of the values that it keeps become a condition of the table, among whose rows the bar is then set.

**Test:** `tests/query/test_latest_rows.py`, with an expected failure for the rest.

**Cost:** One more round, and two for each lowering. A window over 700,000 rows takes 0.2 to 0.35 s, where 0.9.0 took about 0.1 s for other rows than the latest.

**What is open:** All rows still travel with their times, and may be refused, if the `SELECT` names outer columns. That would take a bar for each outer row, which was not tried.
