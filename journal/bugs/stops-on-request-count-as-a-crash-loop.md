# A cluster that is stopped and started five times by its operator counts as a crash loop

**Status:** Fixed

**Found by:** the tester of the consensus fixes, at 59971d5. The fix of `slow-crash-loop-is-not-replaced.md` caused it; 0.4.0 counts only the seconds that a node has run.

**How it showed:** With the default limits, a local cluster of three was used for 5 s, stopped with `cluster down`, and opened again a minute later. Nothing ever crashed.
After the fifth `cluster up`, `status` warned "Restarting again and again: nodes 1, 2, 3. Its log tells why it stops". The cluster was then grown to seven nodes, and the three healthy nodes that held all the rows were `dead` for the rest of that minute. No request failed.
The pauses may be of any length, so a script that opens a cluster for a short job once a day gets the warning from its sixth day on.

**Cause:** `Restarts` cannot tell a stop on request from a crash, and each pause now adds up to a fifth of `replace_absent_after`.

**Fix:** The pause after a stop on request does not count.

**Test:** `test_stops_on_request_make_no_crash_loop`.

**Cost:** A node that its supervisor keeps ending with `SIGTERM` is seen only by the length of its runs, as in 0.4.0.
