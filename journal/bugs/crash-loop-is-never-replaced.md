# A node in a crash loop is never replaced

**Status:** Fixed

**Found by:** the `members` tester, by reading, at b4b186c. It was confirmed on simulated nodes.

**How it showed:** A node that restarted every four seconds stayed `active` for good, and kept its replicas, whether or not its runs were long enough to catch up.

**Cause:** Only silence made a node dead, and each run's first answer to a sweep ended the silence.

**Fix:** A node counts its starts in boot memory, and forgets them once a run has lasted a fifth of `replace_absent_after`. After four starts, whose runs add up to that whole time, it says so in its beats, and is `dead` until a run lasts.
That does not apply while as many nodes restart as do not, since nobody could take their place. A loop of reboots, or of runs that last over a minute, is not seen.

**Test:** `Repairs.ANodeInACrashLoopIsReplacedUntilItRunsSteadily`, and `Repairs.NoNodeIsReplacedWhileAllAreInACrashLoop`.

**Cost:** A node that was started four times without a steady run, over five minutes, waits a minute before it serves again. A beat has one more field.

**What failed:** The first fix timed the loop by the time of day. A step of the clock between four restarts then kept a sound node `dead` for a minute, which two of the
simulator's seeds showed. `Repairs.AStepOfItsClockDoesNotMakeAFewRestartsACrashLoop` covers that.
