# Listing many wide tables stopped a node's loop

**Status:** Fixed.

**Found by:** the tester of limits.

**How it showed:** Ten lists of 400 tables of 251 columns caused five elections, and a call with a deadline of 0.8 s took 3 s.

**Cause:** The loop printed, parsed and printed every schema.

**Fix:** Lists of tables, services and principals are rendered on a worker, one at a time, and a schema is printed once.

**Test:** `test_the_loop_does_not_render_a_list_of_wide_tables`.

**Cost:** Lists wait for each other.
