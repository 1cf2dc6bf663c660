# One open quote hides all later rows of a followed log

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** With `--last-line=skip`, 1,000 good lines behind `2,"cut off,5` were never stored, with no stop, reject or lag.

**Cause:** All from an open quote on counted as one unfinished row, however many lines it had.

**Fix:** A quote that stays open over further whole lines counts as lag while the file is written, and stops the follower once it is closed.

**Test:** `test_a_quote_that_hides_rows_of_a_closed_log_stops_the_follower` and `test_lines_behind_an_open_quote_are_lag_while_the_log_is_written`.

**Cost:** A closed log whose last value has several lines and was cut now stops the follower, also with `--last-line=skip`.

**What failed:** Nothing.
