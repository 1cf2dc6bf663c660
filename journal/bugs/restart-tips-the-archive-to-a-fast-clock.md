# A restart beside a stopped node made a fast clock the agreed one

**Status:** Fixed.

**Found by:** the tester of the last mends.

**How it showed:** Of three nodes one was an hour fast, one was stopped, and the third restarted. A restore lacked a row that was confirmed a second before its time.

**Cause:** [A fix](slow-clock-and-a-stopped-node-misdate-the-archive.md) ranked a clock that had heard no agreed time last, even behind one that was known to be an hour off.

**Fix:** It ranks behind those that have kept to the agreed time, and before those that have not.

**Test:** `test_a_restart_beside_a_fast_clock_and_a_stopped_node_keeps_the_true_time`.

**Cost:** None.
