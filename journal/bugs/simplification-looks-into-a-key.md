# NOT of a grouped condition got 500

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `where not large` over `amount >= 500 as large … group by 1` broke an assertion. So did a window's sum of a key that is a quotient.

**Cause:** `NOT` and the float of a quotient were made of the parts of their argument, which a group does not have.

**Fix:** No term is made of its argument's parts. A scan's filters turn a negated range round, and `Terms::copy` spares a plain division its exact value.

**Test:** `tests/query/statements/keys_of_groups.test`.

**Cost:** Hosts do not apply `HAVING NOT count(*) > 5`. The coordinator does.
