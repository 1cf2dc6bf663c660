# Lost native code of an earlier release was missed for ever

**Status:** Fixed

**Found by:** the upgrade tester, at c1e4fcb

**How it showed:** After an upgrade, deploying the lost `.wasm` files again did not clear "Files are missing", and the drain of a dead node never ended.

**Cause:** The catalog still lists the earlier native code, and a new compile has another hash.

**Fix:** Native code is derived. A node that has the `.wasm` does not report it as missing, and any node that cannot fetch it makes it again.

**Test:** `DeployTest.NativeCodeThatIsLostIsMadeAgainAndNotMissed`

**Cost:** None.
