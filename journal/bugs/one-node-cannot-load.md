# One node that could not load a service stopped it for the whole cluster

**Status:** Fixed

**Found by:** the upgrade tester, at c1e4fcb

**How it showed:** A deploy got `200` though a smaller node had no room for it. That node went on leading, and calls got `503`.

**Cause:** A deploy only logged who had loaded it. After three failures a node counted as warm, so that a service which none can load would stop no leader.

**Fix:** A deploy is refused if some node has no room. A node that cannot load a live service becomes ready but avoids leading, unless the service's files are lost. Services are also loaded one at a time: five that started together on a small node left each other no memory, at every retry.

**Test:** `tests/overload/test_small_nodes.py`

**Cost:** If no node can load a service whose files exist, elections start 250 ms later and leaders are not balanced.
