# A repeated change gets a new `unheard` list, and not its first answer

**Status:** Open

**Found by:** the `promises` tester, at b4b186c

**How it showed:** A change that was repeated under its key named other nodes as unheard than its first answer had.

**Cause:** The list is made after the commit, by asking the nodes, and a repeat asks them again. The catalog remembers only the outcome.

**Fix:** None was tried. The first list would have to be committed in a further entry. The new list is true at the time of the repeat.

**Test:** `test_a_repeated_change_names_the_same_unheard_nodes` in `tests/test_repeated_changes.py`, expected to fail.

**Cost:** None.
