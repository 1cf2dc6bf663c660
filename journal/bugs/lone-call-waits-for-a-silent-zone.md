# Every lone call misses its deadline while more than eight hosts are out of reach

**Status:** Fixed.

**Found by:** running a test of relays under the default limits again. It had set `relay_from_hosts` since that default rose from 48 to 400.

**How it showed:** With 48 hosts in the simulator, two zones cut from each other and a call every two seconds, six calls of six got `504`.

**Cause:** If most hosts are silent, a coordinator blames its own link and waits for `peer_silence` (1.5 s). It counted only hosts that owed a
reply or had answered in the last 100 ms. A silence is noticed after those same 100 ms, so the 32 hosts that had answered a lone call no longer
counted, and the 16 others were all. Relays hid it, as 48 hosts have only six.

**Fix:** `Waves::watch` counts every host that has answered since the silence began.

**Test:** `ACutBetweenTwoZones.CostsALoneCallLessThanItsDeadline`, whose case without relays failed before the fix. 
On 30 real nodes, a lone call right after a zone was paused took 1.5 s in one try of eight before the fix, and at most 0.42 s in eight after it.

**Cost:** One more pass over the hosts while some are silent.
