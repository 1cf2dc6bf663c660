# A rename made a follower fill a column from another field

**Status:** Fixed in 0.10.0.

**Found by:** the tester of loads and followers.

**How it showed:** After `drop-column price` and `rename-column price_v2 price`, a mirror of PostgreSQL copied the dropped prices into the column. `--copy-again` forgot a rename at the source, and its advice emptied the column. A topic's messages named the column twice.

**Cause:** Names went before the numbers that a follower had bound, an asked copy had no numbers, and any column could take a dropped one's name.

**Fix:** Numbers go first, in every copy of the same table. A topic keeps the table's version at its first start, and of several fitting fields takes the one of that time. In a followed table or a Delta mirror, only a new column may take a dropped one's name.

**Test:** `test_a_column_stays_bound_to_its_field_of_postgres`, `test_a_column_stays_bound_to_its_field`.

**Cost:** If PostgreSQL renames a followed column and gives its name to another, the mirror stays with the first. The follower says so, and `--end` with `--copy-again` matches anew.
