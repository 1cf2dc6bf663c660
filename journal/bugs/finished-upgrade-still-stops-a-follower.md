# A running follower asks for an `upgrade finish` that has been run

**Status:** Fixed

**Found by:** the tester of the connections' fixes.

**How it showed:** A follower began at level 1. After the finish, it exited at the first key that 0.7.0 reads otherwise.

**Cause:** It knew only the level at its start.

**Fix:** At such a key it asks for the level again, and goes on from its stored position if the upgrade has finished.

**Test:** `test_a_running_follower_learns_of_the_finish`.

**Cost:** It connects to the source anew, once.
