# A truncated log loses its opening if its copy takes the name of another quiet log

**Status:** Fixed.

**Found by:** seed 7024 of `test_no_row_is_lost_or_doubled_in_silence`.

**How it showed:** Two quiet logs were loaded as `a.csv.1` and `a.csv`. After the next copy and truncation, the load asked about `a.csv.1`, and with the true answer `--same-log` took the new `a.csv` for the old one, grown.

**Cause:** That answer puts [equal logs in doubt](answer-for-one-log-doubles-another.md) only if it is given for a copy. A file under a source's first name did not count as one.

**Fix:** It does if the source's own file has been moved or packed, and the file has just its rows.

**Test:** `test_the_copy_of_a_quiet_log_may_take_the_name_of_another`.

**Cost:** One more question then.
