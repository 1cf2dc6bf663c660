# A follower cannot get an entry that was logged under a higher `message_bytes`

**Status:** Fixed

**Found by:** the `writes` tester, at b4b186c.

**How it showed:** After the limit was lowered, a node stayed behind, and its leader dropped 400 messages.

**Cause:** An entry's size was checked only when it was proposed.

**Fix:** In place of a committed entry that does not fit, the follower is made to fetch a copy. A leader that cannot commit such an entry resigns, so that the others can elect one without it.

**Test:** `SlowCopies.ReplaceAnEntryThatNoLongerFitsInAMessage` and `SlowCopies.AreNotAwaitedForAnUncommittedEntryThatNoLongerFits`.

**Cost:** Such a follower copies the whole group.
