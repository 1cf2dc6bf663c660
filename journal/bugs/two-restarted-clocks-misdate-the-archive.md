# Two restarted nodes date the archive by the slower clock

**Status:** Fixed: such times are [undated, and refused](../undated-stretches.md).

**Found by:** reading the fix of [a slow clock beside a stopped node](slow-clock-and-a-stopped-node-misdate-the-archive.md).

**How it showed:** Two nodes of three restart, one of them 10 s slow, and the third stays away. `restore --to` has a row that was sent a second after its time.

**Cause:** Neither has heard an agreed time, so the slower counts until the third answers.

**Fix:** No date can come from these two clocks: a slow one beside a right one looks exactly like a right one beside a fast one. To archive nothing until the third answers would put confirmed writes at risk for the sake of their dates. So the archive goes on, marks those points as undated, and `restore --to` names the two ends of the stretch.

**Test:** `test_two_restarts_beside_a_stopped_node_keep_the_true_time`.
