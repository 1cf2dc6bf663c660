# The trial took a sum of doubles in a plan for a wrong join

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** 20 of 299 rates got `wrong_join` from a stage that joins nothing and hands its total to another round. No release had this.

**Cause:** Doubles in a plan are compared by their bits. The control, which splits one table, showed the rounding only by chance.

**Fix:** The control is made with seven choices of each table's rows, so all of those sums would have to round alike.

**Test:** `test_a_sum_of_doubles_for_the_next_round_is_no_wrong_join`

**Cost:** More runs, only where the first two placements differ. It is still a matter of chance, but a far smaller one.
