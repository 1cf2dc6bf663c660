# The same header after a cut line stopped a follower with `--rejects`

**Status:** Fixed before any release had it.

**Found by:** the tester of the fixes of loads.

**How it showed:** A writer died within a line and printed its header again: `7,1id,debit,credit`. So did a header behind a byte order mark.

**Cause:** The spoilt first field made it a header with other columns.

**Fix:** A record that ends in the header, and names no column before it, is one bad row.

**Test:** `test_the_same_header_again_is_set_aside`.

**Cost:** None.
