# A Delta table's partition time in UTC is read in the zone of `--timezone`

**Status:** Open.

**Found by:** a tester of the loading fixes.

**How it showed:** With `--timezone=Europe/Berlin`, 03:04:05Z was stored as 02:04:05Z.

**Cause:** delta-rs names the folder in UTC without a zone, and the option applies to every time without one.

**Fix:** None has been tried.

**Test:** `test_a_delta_folder_in_utc_keeps_its_instant` in `tests/loading/test_open_loading_bugs.py`, expected to fail.
