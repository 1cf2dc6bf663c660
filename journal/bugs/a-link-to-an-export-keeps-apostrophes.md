# An exported CSV that was loaded through a link kept its apostrophes

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** `=1` came back as `'=1`.

**Cause:** Only the link's name was asked whether it is that of an export.

**Fix:** The name of its target is asked first.

**Test:** `test_a_link_to_an_exported_file_loses_its_apostrophes` in `tests/export/test_reading_exports.py`.

**Cost:** None.
