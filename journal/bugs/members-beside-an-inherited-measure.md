# The members of a struct that derived from a measure were added to another measure

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** `struct Totals : Sum<> { Count count; }` gave a sum of 603 and a count of 0, for 600 and 3.

**Cause:** The inherited `kColumn` made the struct one measure, so its members got no sites. The same held for a struct that derived from a
tally.

**Fix:** Each measure and tally names its own class, and a larger struct that derives from it does not compile. One that only adds functions
still works.

**Test:** `test_a_struct_adds_only_functions_to_a_measure`, which fails against 0.7.0.

**Cost:** None.
