# 400 comparisons in a statement of 4 KB are refused

**Status:** Fixed.

**Found by:** the sql tester.

**How it showed:** `id=0 or id=1 or ...` gets a `400` that names the limit of 1,024 terms. The same list after `IN` is answered.

**Cause:** Each comparison makes three terms, and each term takes 18 KiB while rows are read.

**Fix:** In an `OR` of over 100 links, the equalities of one expression with constants become lists, and so do the inequalities in an `AND`. Other statements
can still meet the documented limit of 1,024 terms.

**Test:** `test_comparisons_may_fill_the_statement`.

**Cost:** None.
