# A folder's follower ignored a rescue if its table had a key

**Status:** Fixed

**Found by:** the connectors' tester.

**How it showed:** The table had 163 rows of 200, and counted as current.

**Cause:** Only `load` compared the mark of rescues in the record of a file with keys.

**Fix:** The follower stops at such a file, also under a new name, until it is loaded with `--resend` or `--some-gone` is given. To send it again unasked would bring deleted rows back.

**Test:** `test_a_rescue_stops_the_follower_of_a_folder_with_keys`.

**Cost:** It also stops if the rescue lost nothing, and once for a file that was adopted after one.
