# AT TIME ZONE shifted twice, or the wrong way

**Status:** Fixed

**Found by:** the SQL tester and the tester of public bug reports.

**How it showed:** After a quoted time it shifted twice. After a mix of an instant and a local time it shifted the wrong way.

**Cause:** Which of the two a value was, was guessed from the syntax.

**Fix:** The term's type says it, and `date_bin` and `generate_series` unify their arguments. `clocks.cc` is gone.

**Test:** `tests/postgres/statements/times.test`.

**Cost:** None.
