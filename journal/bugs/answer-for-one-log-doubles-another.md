# A question about one log makes another new, and doubles its rows

**Status:** Fixed

**Found by:** the tester of the fixes of `load`

**How it showed:** One job loaded two logs, with a standing `--new-log` for each. One was rotated, and the other, which had only grown, had its opening stored twice.

**Cause:** Under [the rule for logs](../alike-logs.md), any question put every later log of the command in doubt.

**Fix:** Only `--same-log` for a copy does so, and only for logs whose loaded rows are those very rows. That answer does not say of which equal source the file is a copy.

**Test:** `test_an_answer_for_one_log_makes_no_other_new`.

**Cost:** None.
