# Half a second of `EIO` at their start made nodes discard all their data

**Status:** Fixed.

**Found by:** the storage fix tester. A fix had caused it, and b4b186c does not have it.

**How it showed:** Three nodes started while reads of the log failed. Each set its log and groups aside, and the cluster never answered
again.

**Cause:** The fix for bad sectors gave a refused read the code of damage, and the log's recovery took that code for proof. So did the
readers of the genesis and of the catalog's copy.

**Fix:** That part is undone: a node that cannot read one of these stops and changes nothing. Artifacts and the catalog's checkpoints were
read for the same mistake, and are only ever replaced by a copy that has arrived whole.

**Test:** `test_a_node_that_cannot_read_at_its_start_stops_and_keeps_everything`.

**Cost:** A real bad sector in the log needs an operator again: see [bad-sector-is-never-repaired.md](bad-sector-is-never-repaired.md).
