# A call without a key ran again each time that its node sent it again

**Status:** Fixed.

**Found by:** the core tester by reading, and the `calls` and `stress` testers' scripts once large replies were mended, at b4b186c.

**How it showed:** One call over a slow link moved 145 MiB for 9 MiB of partials, though no order was lost. Each copy can store a result, whose id its caller never learns.

**Cause:** A node sends a call again, directly or by a detour, when its coordinator is slow. Only calls with a key joined the one that was running.

**Fix:** The node names each call. A repeat joins the first, or gets its stored result until the deadline. A new leader of the result group runs the call again, so the name is also
published with the result, and a second publication under it gets the first. Names are kept for ten to twenty minutes, which leaves a longer deadline than that unprotected.

**Test:** `Forwarded.ACallWithoutAKeyThatIsSentAgainIsOrderedOnce` and `Forwarded.ACallWithoutAKeyThatMeetsTwoCoordinatorsStoresOneResult`, in the simulator.

**Cost:** A coordinator keeps an id and a timer for each such call until its deadline. Each replica makes two more reads and one more write for it. Neither was measured. The result store has format 4.

**What failed:** 0.3.0 kept the name only in the coordinator's memory. Giving each call a key was weighed, but that would leave a tombstone for 30 days.
