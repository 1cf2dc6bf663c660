# After any rescue, `load` brought back an erased row of a followed file

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** A table with a key was made after `declare-lost`. A row was followed and erased, and a load of the unchanged file stored it again.

**Cause:** The follower drew a generation without the mark of the rescues, so `load` did not trust the position.

**Fix:** A new generation gets the mark if it starts at the first row, or goes on from a marked record of the same name. One that goes on from a copy under another name still lacks it.

**Test:** `test_an_earlier_rescue_brings_no_erased_row_back`

**Cost:** None.
