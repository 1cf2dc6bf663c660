# A Delta table's partition time in UTC is read in the zone of `--timezone`

**Status:** Fixed.

**Found by:** a tester of the loading fixes.

**How it showed:** With `--timezone=Europe/Berlin`, 03:04:05Z was stored as 02:04:05Z.

**Cause:** delta-rs names the folder in UTC without a zone, and the option applies to every time without one.

**Fix:** If the log has the value with a `Z`, that is stored. A column that the log declares as a date or a local time takes `--timezone` as before.
Otherwise a folder that this option would move is refused until `--partition-timezone` states its writer's zone.

**Test:** `test_a_delta_folder_in_utc_keeps_its_instant` and `test_the_zone_of_a_folder_is_the_stated_one`.

**Cost:** One more option for such loads, also where Spark did write in the zone of `--timezone`.

**What failed:** To read all such folders in UTC would shift those of Spark, which uses its session's zone. A commit names its writer, but a checkpoint does not, so the same file would be read otherwise later.
