# A doubled difference of times is an hour short

**Status:** Fixed

**Found by:** the tester of the fixes of sessions.

**How it showed:** In New York, with `b - a` of 13 hours, `b + (b - a) * 2` and `b + sum(b - a)` added 1 day and 2 hours across a change of clocks, and not 26 hours. 0.9.0 was right, and no release had the fault.

**Cause:** The fix for days and hours gave a product or a sum the rule of its operand, that each 24 hours are a day. A scalar subquery also guessed the days of any value whose length does not tell them.

**Fix:** Only multiples of whole days keep that rule. Other products multiply the days, `sum` and `avg` add them up beside the lengths, and a scalar subquery returns them in a second column. Days that are not known stay so, also in a subquery's one value.

**Test:** `tests/postgres/statements/times.test`.

**Cost:** Outside UTC, such a `sum` or `avg` keeps a second sum. Where the days get lost, [adding across a change of clocks is refused](array-forgets-the-hours-of-an-interval.md), though 0.9.0 answered.
