# One start beside the old compiler kept a service down for good

**Status:** Fixed

**Found by:** the upgrade tester, at c1e4fcb

**How it showed:** Only `bin/tallyhost` was replaced on one node. All wide calls got `503`, also after the rest was replaced.

**Cause:** Whatever the compiler gave was stored as code of the new format, and found again at every try.

**Fix:** Code is checked for its format when it is compiled again and when it is read from `remade/`. The node then asks a peer.

**Test:** `DeployTest.WhatAnEarlierReleasesCompilerMakesIsNotKept`

**Cost:** One more load of each such service at a start.
