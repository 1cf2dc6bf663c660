# A link below a `name=value` folder loses the values that it skips

**Status:** Open.

**Found by:** a tester of the fixes.

**How it showed:** `load w=1/latest --folders=columns`, where `latest` links to `w=1/v=DE`, stored null for `v`, without an error.

**Cause:** The check of links runs only if the typed path has no such folder.

**Fix:** None has been tried. Give the real path.

**Test:** `test_a_link_below_a_folder_loses_no_value`, expected to fail.

**Cost:** None.
