# With one slow clock and one stopped node, `restore --to` gave a later state

**Status:** Fixed, from level 2.

**Found by:** the tester of the fixes to rescues and archives. 0.7.0 has it too.

**How it showed:** Three clocks were right, a gateway's was 10 s slow, and one data node was stopped. A restore held a deletion that was sent 3 s after its time.

**Cause:** Nodes dated their entries by the time that bounds expiry: the latest that most clocks have reached, where a silent node has reached none.
That is only a lower bound, so the right clocks yielded to the slow one.

**Fix:** A sweep also carries an *agreed time*. It leaves out the clocks that cannot be right if most are. If several remain, as when two nodes of three
answer, it takes the one that has kept closest to the last agreed time. Each node measures that on its monotonic clock, so it outlasts a change of leader.
The agreed time is always some clock's reading, so errors do not add up from sweep to sweep.

The middle of the clocks that answered would not do: it has no answer for two of three, and follows two wrong clocks of five.

**What no rule can decide:** two nodes of three start afresh, disagree, and the third stays away. A slow clock beside a right one then looks exactly like
a right one beside a fast one. The slower [counts until the third answers](two-restarted-clocks-misdate-the-archive.md).

**Test:** `test_an_archive_beside_a_wrong_clock_and_a_stopped_node_is_restored_to_the_true_time`, `Liveness.SilentNodesDoNotTipTheAgreedTime`.

**Cost:** One more field in `Bulletin` and one in `Beat`. Both are left out while the clocks agree: sending them always broke the bound on a sweep's traffic.
