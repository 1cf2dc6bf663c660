# The functions in pg_type have no numbers

**Status:** Fixed

**Found by:** the tester of public bug reports.

**How it showed:** Arrow's driver cannot connect, as `typsend <> 0` is refused.

**Cause:** The columns of type `regproc` are strings.

**Fix:** They are names with numbers, as `regclass` is, and `pg_proc` lists them. Names such as `numeric_recv` had also lacked their underscore.

**Test:** `test_the_functions_of_a_type_have_numbers`. Arrow's driver 0.11 then connected, read ten types and listed the tables.

**Cost:** None.
