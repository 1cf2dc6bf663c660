# `SIGTERM` took a minute while a long call ran

**Status:** Fixed.

**Found by:** the `stress` tester, at b4b186c.

**How it showed:** The process ended after 58 s, and not after 20.

**Cause:** The limit stopped only the loop, and the process then waited for its workers.

**Fix:** A thread of its own ends the process at the limit, which is as safe as a crash.

**Test:** `StopWatchdog.EndsAStopThatTakesTooLong`.

**Cost:** One idle thread.
