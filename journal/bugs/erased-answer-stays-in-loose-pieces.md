# An erased large answer survived in the pieces of an earlier attempt

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** The first attempt got `504` while it stored its pieces. After the retry's result was erased and purged, the text was on
all nodes and in a later backup.

**Cause:** Pieces are stored under their attempt's id, and an erasure took only those of the call that published.

**Fix:** A group lists the calls that have pieces and no result, and an erasure takes [those that may have the same
answer](erasures-starve-large-answers.md). Such a call can then not publish. A restore leaves loose pieces behind. Pieces in the logs of earlier releases are
not listed, so that those replay as they first applied.

**Test:** `Results.AnErasureTakesThePiecesOfAttemptsThatNeverPublished`.

**Cost:** Results have format 3.
