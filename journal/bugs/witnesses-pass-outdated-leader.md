# Witnesses pass a leader whose folder has run elsewhere

**Status:** Fixed

**Found by:** the `fences` tester, at b4b186c.

**How it showed:** Calls were published with 398 of 480 acknowledged rows.

**Cause:** In a round, a voter ignores a leader of an outdated generation. As a witness it gave only its term, which counted for whoever said that it led.

**Fix:** A witness names the leader that it follows, in the generation that it knows, and counts only for that one. The round's other conditions were compared with the witnesses' and hold there too: the voter is present, is not in doubt, knows no higher term, has the generation that the leader knows, and answered after the call began.

**Test:** `Twins.WitnessesPassNoLeaderWhoseFolderHasRunElsewhere`, and on real processes `test_no_call_counts_the_partial_of_a_leader_whose_clone_has_run`. The simulator draws the case as `outdate_leader`, and `outdated_leader` plants the bug.

**Cost:** Ten bytes more for each replica in a testimony. A witness that has yet to hear of a new leader no longer counts, so that call is fenced by a round. Not measured.
