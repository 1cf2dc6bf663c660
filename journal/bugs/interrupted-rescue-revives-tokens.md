# An interrupted rescue leaves revoked tokens working

**Status:** Fixed

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** `declare-lost 1 2` was ended in its last second. The catalog went on, and a removed admin got `200` until the command was repeated.

**Cause:** The catalog's group goes on at the word of an open request, and the entry that ends the tokens is dropped with that request.

**Fix:** A keeper on which the word can act stores its terms first, in `cluster/rescue`, and reports them in every beat. The catalog's next leader ends the tokens if the nodes that answer it may all have missed a revocation. Until it has looked, a leader without a lease confirms no copy. So the ending no longer depends on the request or its node.

A first fix had the asked node propose the ending for 10 s more. That failed if the node died, and [ended tokens needlessly](cancelled-rescue-ends-tokens.md).

**Test:** `test_an_interrupted_rescue_revives_no_removed_admin` and `Rescue.EndsTheTokensThoughTheAskedNodeDiesInIt`. The second also asks through a gateway, in a cluster of five. Four nodes cannot show it: a rescue waits for a gateway that is down, and with one that runs, half of the nodes are left and the tokens rightly stay.

**Cost:** A file and three fields of level 2. After a start of all nodes, the first request waits for one sweep. A keeper whose disk cannot store the file keeps the terms only in memory.
