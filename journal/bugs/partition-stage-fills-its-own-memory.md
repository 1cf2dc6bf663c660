# A `partition` stage over many partitions filled the memory itself

**Status:** Fixed.

**Found by:** the stress tester.

**How it showed:** The only call on an idle node with 600 partitions got `503 no_memory`.

**Cause:** An order kept each turn's partial, and merged them only at its end.

**Fix:** It merges them as they come.

**Test:** `test_a_stage_needs_no_more_memory_for_more_partitions`.

**Cost:** Workers of one order take turns at merging. That was not measured.
