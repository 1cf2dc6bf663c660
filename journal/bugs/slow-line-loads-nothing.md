# Over a line of 10 Mbit/s, `load` never stores a row

**Status:** Fixed

**Found by:** the `clients` tester, at b4b186c

**How it showed:** All pieces were cut off every 35 s.

**Cause:** The timeout covered the whole upload.

**Fix:** Both clients time only spans in which no byte moves.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_an_answer_that_keeps_coming_is_not_timed_out` and
`test_python_times_only_the_spans_in_which_an_upload_stands_still`

**Cost:** None.
