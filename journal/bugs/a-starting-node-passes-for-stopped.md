# `cluster up` took a node that was starting for one that had stopped

**Status:** Fixed.

**Found by:** the full test run, and three times before by fixers, who took it for a stray signal.

**How it showed:** About once in a few thousand starts on a busy machine, `cluster up` or `start-node` said "node 1 stopped", with an empty log or one that ended with a `SIGTERM` a tenth of a second after the start.

**Cause:** `posix_spawn` returns when the child lets go of its parent's memory, which is just before the kernel gives it the new program. Until then `/proc` shows the parent's arguments for it. We waited only while it showed none.
The command then found no node under that id, and stopped all that it had started.

**Fix:** It also waits while the child has the parent's arguments.

**Test:** None that fails without the fix, as the moment cannot be stretched from outside. A loop of `posix_spawn` that read the child's arguments at once saw the parent's in 7 of 20,000 starts at a load of 70, and an empty list in 4,876.

**Cost:** 5 ms in such a start.
