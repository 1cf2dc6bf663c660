# A wave that left late sent its poll through a dead node

**Status:** Fixed

**Found by:** the simulator's `LosingAZone`, in which about one seed of sixteen had a call over 250 ms.

**How it showed:** Seconds after a zone was lost, a call's reports had all come, and waited up to 200 ms for their witnesses.

**Cause:** A host counts as alive for one heartbeat after a call was split among the leaders. A slow wave holds up the next for longer than that. No host then seemed to lead, so a cell's poll went to its next member, which could be dead and not yet absent. The reports waited for the next call's poll.

**Fix:** The relay of a poll is chosen by who led at the last split.

**Test:** `ALateWavePollsThroughHostsThatLed` in `src/call/paths_test.cc`.

**Cost:** None.
