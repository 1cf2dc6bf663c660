# A growing file leaves half a line as a row of its own

**Status:** Fixed

**Found by:** the `loading` tester, at b4b186c

**How it showed:** `coffee,1,1`, of `coffee,1,1252`, was stored beside the whole row.

**Cause:** The end of the text ended a row.

**Fix:** `load` refuses a last line without a line end if a writer has the file open, if the size is a multiple of 4,096, or if the table
numbers its rows and the file has changed in the last 10 minutes. `--last-line` settles it.

**Test:** `tests/loading/test_load_advice.py`, `test_half_a_line_does_not_become_a_numbered_row` and
`test_half_a_line_is_refused_while_its_writer_has_the_file_open`

**Cost:** A script that writes such a file for a table without a key needs `--last-line=whole`. A file that was cut elsewhere and is closed
cannot be told from a whole one.
