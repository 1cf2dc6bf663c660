# A link below a `name=value` folder loses the values that it skips

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** `load w=1/latest --folders=columns`, where `latest` links to `w=1/v=DE`, stored null for `v`, without an error.

**Cause:** The check of links runs only if the typed path has no such folder.

**Fix:** Every column that a folder of the absolute or the real path names must be named in the typed path too.

**Test:** `test_a_link_below_a_folder_loses_no_value`.

**Cost:** `load month=1 --folders=columns` within `year=2026` is refused if the table has `year`, even if the files have it too. The whole path loads.
