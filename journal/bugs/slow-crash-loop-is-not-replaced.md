# A crash loop with pauses between its runs is replaced far too late

**Status:** Fixed

**Found by:** the tester of the rescue's mends, at 19dbda9. The second fix for [crash loops](crash-loop-is-never-replaced.md), e3112f0, caused it, by the code. 0.3.0 never replaces such a node.

**How it showed:** With `replace_absent_after` at 12 s, a node ran for 1.2 s after each pause of 5 s. After 30 s and five starts it was still `active`. Without the pauses it became `dead`.
operations.md says that a node is dead after "restarting for as long with no run of a fifth of that" (V2). With the defaults, runs of under a second and a supervisor that waits a minute, it takes 300 starts, or five hours, in which its groups have two working replicas.

**Cause:** `Restarts` counts only the seconds that its runs have begun, and each run's answer to a sweep ends the silence. The time between runs is counted by nobody.

**Fix:** The pauses count too, by the time of day. Each counts for at most a fifth of `replace_absent_after`, so neither a step of the clock nor one long stop makes a loop of a few restarts.
`status` also called such a node "out of touch", and advised a look at the network. It now says that the node keeps restarting.

**Test:** `test_a_crash_loop_with_pauses_is_replaced` and `Repairs.ACrashLoopWithPausesIsReplacedInTimeAndNamed`.

**Cost:** With the defaults, a node is `dead` from about its sixth short run if a minute or more lies between them, until a run has lasted a minute.
