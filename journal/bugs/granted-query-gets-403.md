# A query got a final 403 through a node that had missed its grant

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** A right was granted while a node was cut off. A query through that node got `403 no_right`, and was answered a second later.

**Cause:** A query's right is checked by its coordinator, from the rights that the entry node sent. So the entry node's second look, at a fresh catalog, never happened.

**Fix:** On that refusal, also of a replay, the entry node refreshes its catalog. If the rights differ it sends the query once more, and if it cannot refresh it answers 503.

**Test:** `Stale.AQueryIsNotRefusedForAGrantThatItsNodeHasMissed`.

**Cost:** A refused query waits for the catalog's leader, and gets 503 without one. The query of a principal that may not read all tables is copied once.
