# A backup that a newer program took was no way back from an upgrade

**Status:** Fixed.

**Found by:** the `operator` tester, at b4b186c.

**How it showed:** The new program backed up an old cluster in its own format, which the old release could not restore. All releases called
themselves 0.2.0.

**Cause:** Neither command asked the nodes for their release.

**Fix:** This release is 0.3.0. Sealed bodies name their release, and both commands refuse another at their first request.

**Test:** `test_nodes_of_another_release_are_refused`.

**Cost:** `backup` and `restore` must be of the nodes' release.
