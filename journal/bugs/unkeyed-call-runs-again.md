# A call without a key ran again each time that its node sent it again

**Status:** Fixed in part.

**Found by:** the core tester by reading, and the `calls` and `stress` testers' scripts once large replies were mended, at b4b186c.

**How it showed:** One call over a slow link moved 145 MiB for 9 MiB of partials, though no order was lost. Each copy can store a result, whose id its caller never learns.

**Cause:** A node sends a call again, directly or by a detour, when its coordinator is slow. Only calls with a key joined the one that was running.

**Fix:** The node names each call. A repeat joins the first, or gets its stored result until the deadline. If the result group changes its leader meanwhile, the new one
knows nothing of that name, and may store a second result. Only a key prevents that, and storing one for every call was not tried. That case was not reproduced, and has no test.

**Test:** `Forwarded.ACallWithoutAKeyThatIsSentAgainIsOrderedOnce`, in the simulator.

**Cost:** A coordinator keeps an id and a timer for each such call until its deadline. It was not measured.
