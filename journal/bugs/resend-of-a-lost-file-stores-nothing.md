# After a rescue, `--resend` stores nothing of a file that is wholly lost

**Status:** Fixed in 0.10.0.

**Found by:** the tester of connectors.

**How it showed:** `source adopt --some-gone` and `load --resend` gave "0 inserted, 100 already there".

**Cause:** An adoption that finds no row takes all for stored under other numbers.

**Fix:** A sweep gives one position for each stored id that no record has. All rows of an id come from one source, and no update changes a key. So if none of those rows has the key of the file's row at its position, the file is wholly gone, and gets a new id with no adopted rows. The positions also join the sample, which so finds a file of which one row in 100,000 is left.

**Test:** `test_a_file_of_which_no_row_is_left_can_be_resent`, `test_rows_of_others_hide_no_lost_file_and_one_of_its_own_finds_it`.

**Cost:** Level 4, and up to three more scans of the keys when a single file without a record is adopted after a rescue.

**What failed:** A new id for every file that is not found. One whose rows were all updated is not found either, and `--resend` then doubled them (`test_a_lost_record_is_found_after_all_its_rows_were_updated`).

**What is left:** Where a stored row may be the file's, or a new schema may have renumbered it, nothing can tell, and the file counts as stored, as its adoption said.
