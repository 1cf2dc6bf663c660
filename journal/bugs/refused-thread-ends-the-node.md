# A node ended when the system refused it one more thread

**Status:** Fixed.

**Found by:** the `races` tester, at b4b186c.

**How it showed:** Under a limit on tasks, all nodes ended in their first burst of writes.

**Cause:** Workers start on demand, and the exception escaped.

**Fix:** Each pool starts one worker with the node, and goes on with those that it has when another is refused.

**What failed:** With only that, a node still ended if it opened its result store under the limit, since RocksDB starts its threads then. An
empty database in memory now starts them with the node.

**Test:** `test_a_node_that_is_refused_more_threads_goes_on_with_those_that_it_has`.

**Cost:** An idle node has up to ten threads that it might never have started.
