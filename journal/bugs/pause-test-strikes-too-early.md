# The test of a paused event loop could strike before the loop waited

**Status:** Fixed

**Found by:** a run of `os_test` on a machine at a load near 100.

**How it showed:** `EventLoop.WhatArrivesDuringAPauseIsHeardBeforeTheTimerThatFellDue` failed once.

**Cause:** Not shown. By reading, the pause came after a fixed 20 ms, when a starved loop may not have reached its wait.

**Fix:** The test waits until the process sleeps. Its assertion is the same.

**Test:** That test.

**Cost:** None.
