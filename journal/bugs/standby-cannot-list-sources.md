# A standby cannot list a table's sources

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** The list got `503 not_primary` for ever.

**Cause:** It is a log entry, which a closed group refused.

**Fix:** A closed group applies it, as it changes nothing. `--explain`, which failed there too, asks a standby for no receipt.

**Test:** `test_a_standby_lists_sources_…` in `test_standby_upkeep.py`.

**Cost:** None known.

**What failed:** Nothing.
