# Good changes are rejected after two new labels

**Status:** Fixed. No release had it.

**Found by:** the tester of the PostgreSQL fixes.

**How it showed:** A backlog added two labels, used one in good changes, and then gave those rows a bad value. With `--rejects` the good
changes were set aside too, so a row was missing.

**Cause:** A [doubtful change](new-label-renamed-is-missed.md) took the source's present row, even a bad one.

**Fix:** The doubt names its columns. If the present row is bad only in others, a later change is the cause and will be rejected, so the
logged row is stored. A change that lacks a long text still needs the present row if the stored one [may be stale](moved-row-vanishes-on-a-later-reject.md).
So does one beside which two columns may have swapped names, since the logged value may be that of the other.

**Test:** `test_a_doubtful_change_outlasts_a_later_bad_one` and `test_a_bad_value_that_a_renaming_brings_is_not_passed_over` in
`tests/follow/test_postgres_backlogs.py`, and `test_a_doubtful_change_keeps_its_text_before_a_bad_one`.

**Cost:** Until its next good change, such a row has its labels under the names that they had then.
