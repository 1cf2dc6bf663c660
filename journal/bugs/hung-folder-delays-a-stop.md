# A node whose archive folder hung took 20 s to stop

**Status:** Fixed.

**Found by:** the list of known issues.

**How it showed:** Its stop ended only with the watchdog.

**Cause:** A stop waits for all threads, and a call to a hung folder never returns.

**Fix:** Once all other work has ended, the archive's calls get 3 s. The process then ends as the watchdog would have ended it.

**Test:** `test_a_stop_gives_up_on_a_hung_folder_before_its_last_resort`.

**Cost:** A slow put is cut off sooner, and the next keeper repeats it.
