# An update without a version was dropped with a `200`

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** Just after a table gained `version_by`, an update through a node that had not heard of it answered `200 {"stale":1}` and
changed nothing.

**Cause:** Only the node that takes a write checks for versions, by its own catalog, and a partition counts a missing version as stale.

**Fix:** A replace or update names the `version_by` that it was checked with, and a partition that has another refuses it with `503
newer_schema`. The retry gets the `400`. Refusing only the rows without a version would have stored the rest under a `400`. Entries of
earlier releases lack the field, and replay as they first applied.

**Test:** `Senders.AChangeThatWasCheckedWithoutTheTablesVersionByIsRefused`.

**Cost:** Replaces and updates get `503` for the moment in which `version_by` is being set. An entry has 2 bytes more.
