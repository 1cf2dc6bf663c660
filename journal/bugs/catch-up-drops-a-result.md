# A node that caught up lost the results that were published while its copy was made

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** After one crash, a key got a second answer, and erased results came back.

**Cause:** A copy is installed at the last entry in its dump, but its `written` named the last command before the dump was read.
A store that had reached that one loaded no file.

**Fix:** `ResultStore::save` raises `written` to what the dump holds, and flushes the lender's store after the dump.

**Test:** `ResultsCatchingUp.AReplicaThatLackedNoCommandGetsThoseThatCameWhileItsCopyWasMade`. The simulation met it too, with 2 of 2,000 seeds.

**Cost:** None.
