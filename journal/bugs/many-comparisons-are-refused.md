# 400 comparisons in a statement of 4 KB are refused

**Status:** Open.

**Found by:** the sql tester.

**How it showed:** `id=0 or id=1 or ...` gets a `400` that names the limit of 1,024 terms. The same list after `IN` is answered.

**Cause:** Each comparison makes three terms, and each term takes 18 KiB while rows are read.

**Fix:** None was tried. A higher `kMostTerms` needs a level, since hosts check it too. The planner could instead turn equalities of one
column into a list.

**Test:** `test_comparisons_may_fill_the_statement` in `tests/query/test_long_statements.py` is expected to fail.

**Cost:** None.
