# Beside two cut links, a drain does not end, and its groups change their leader every few seconds

**Status:** Fixed.

**Found by:** the tester of the fixes of calls and moves, at 098f4d9. The fix b1a7c32 does not reach this case. In 0.4.0 the drain stands still too, in more groups, but their leaders stay.

**How it showed:** Of five nodes, the links between 2 and 4 and between 1 and 5 were cut, and node 5 was drained. In four runs of four, partitions 14 and 29 had not moved after 50 or 60 s, and their epoch had reached up to 19.
Partition 14 had the voters 1, 2 and 5, and the learner 4. Node 1 is its preferred leader and reaches both 2 and 4, so it could have ended the move. With the first cut alone, the drain ends. Only a single cut link is promised, so this is a minor bug.

**Cause:** From the code and `status`; the steps were not traced. Node 2 cannot reach the learner, and `Mover::get_out_of_the_way` hands over to the next voter in the list, which is node 5, the one that is leaving.
Node 5 must hand over to end the move, and reaches only node 2 of the old voters. Node 2 finds the newcomer silent and gives the seat back. Node 1 never gets a turn, and `Reclaimer::hand_over` now refuses its requests while there is a learner.

**Fix:** The next leader is drawn at random among the other voters, so each gets a turn.

**Test:** `Repairs.ADrainEndsBesideTwoCutLinks`.

**Cost:** A group may need several turns of 4 s.
