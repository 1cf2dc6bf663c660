# After a rescue, `--resend` stores nothing of a file that is wholly lost

**Status:** Open.

**Found by:** the tester of connectors.

**How it showed:** `source adopt --some-gone` and `load --resend` gave "0 inserted, 100 already there".

**Cause:** An adoption that finds no row takes all for stored under other numbers.

**Fix:** Not tried. Such a file should get a new id and no adopted rows.

**Test:** `test_a_file_of_which_no_row_is_left_can_be_resent`, expected to fail.
