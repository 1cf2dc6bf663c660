# A restored version could be listed though its files were only on former keepers

**Status:** Fixed.

**Found by:** reading the fix of [a drain that lost files](drain-loses-wasm-files.md). It was not reproduced on real nodes.

**How it showed:** If the catalog's replicas were drained between the storing of a restored module and its entry, no node would count as its last holder.

**Cause:** Only an ordinary deploy checked that the keepers had stayed the same.

**Fix:** `RestoreVersion` names them too. The command sends the version again after a refusal.

**Test:** `RestoredVersions.OneWhoseFilesAreOnFormerKeepersIsRefused`.

**Cost:** One more field in that entry of the catalog's log.
