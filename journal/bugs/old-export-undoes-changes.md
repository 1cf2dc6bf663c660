# An export of 0.9.0, or links to an export, undid later writes

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** `load --replace` exited with 0, and an acknowledged row was gone.

**Cause:** A refill was known by the table's id in a manifest beside the given paths.

**Fix:** A manifest without an id counts by its table's name, and links are resolved.

**Test:** `test_an_outdated_export_is_known_in_other_forms`.

**Cost:** An export that 0.9.0 made of another cluster's table of the same name needs `--undo-changes` too.
