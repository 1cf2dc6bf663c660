# After a rescue, `--resend` stores nothing of a file that is wholly lost

**Status:** Open.

**Found by:** the tester of connectors.

**How it showed:** `source adopt --some-gone` and `load --resend` gave "0 inserted, 100 already there".

**Cause:** An adoption that finds no row takes all for stored under other numbers.

**Fix:** None yet. To give such a file a new id and no adopted rows was tried and undone: a file whose rows were all updated is not found either, and `--resend` then doubled them (`test_a_lost_record_is_found_after_all_its_rows_were_updated`). A fix must first show that no stored row has an id without a record.

**Test:** `test_a_file_of_which_no_row_is_left_can_be_resent`, expected to fail.
