# A new column's values are missed if it had the name of a dropped one

**Status:** Fixed.

**Found by:** the tester of the PostgreSQL fixes.

**How it showed:** A backlog dropped `other`, added and filled a new `other`, and renamed that to the followed `note`. The table was called
current with nulls.

**Cause:** A name that the table had at the last look was taken for the old column, which the log describes alike.

**Fix:** Such a change takes the source's present row, unless an earlier column still has that name.

**Test:** the cases with a dropped name of `test_a_doubtful_change_takes_the_row_of_the_source` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** If one backlog drops one of the last columns and adds a followed one, each earlier change with a value there costs a query.
