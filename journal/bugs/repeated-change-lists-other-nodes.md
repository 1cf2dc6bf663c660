# A repeated change gets a new `unheard` list, and not its first answer

**Status:** Fixed

**Found by:** the `promises` tester, at b4b186c

**How it showed:** A change that was repeated under its key named other nodes as unheard than its first answer had.

**Cause:** The list is made after the commit, by asking the nodes, and a repeat asks them again. The catalog remembers only the outcome.

**Fix:** Before a change under a key is answered, its list is committed in a further entry. The first such entry wins, and every answer is read from it.

**Test:** `tests/writes/test_repeated_changes.py`

**Cost:** One more commit and one fenced read for each change under a key. Catalog format 5.
