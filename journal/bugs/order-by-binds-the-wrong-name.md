# `ORDER BY` applied an expression twice, or sorted by another column or by none

**Status:** Fixed.

**Found by:** the SQL tester.

**How it showed:** `select floor(amount / 100) as amount … order by floor(amount / 100) desc` gave the lowest bands. `order by "Total"` took
the alias `total`, and `order by -2` sorted by nothing.

**Cause:** Within an expression, an alias won over its column unless the bare column was a key. Of two aliases that differed by case, the
first won. A signed number was taken for a constant.

**Fix:** `Binder::bind_sort` takes the columns that keys read first, and the aliases only if the groups have no value for the result. A name
that fits two aliases is refused, and so is a signed number in `ORDER BY` or `GROUP BY`.

**Test:** `query/test_query_meanings.py`, which fails against 0.7.0.

**Cost:** Those statements now get a `400`, as does a `SELECT DISTINCT` that sorts by an expression of a hidden column which it does not
select.
