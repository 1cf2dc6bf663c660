# The console showed false figures without a warning

**Status:** Fixed.

**Found by:** the `console` tester, at b4b186c.

**How it showed:** A paused node's calls vanished from the rates under "All is well". A service's own errors had no rate, failures outlasted
an outage, and one call's receipt stood under another's id.

**Cause:** Rates took only nodes that were in both the first and the last sample, and the window was counted in polls. Refusals without a
route never met a success.

**Fix:** Each node's rate is taken over its own samples of the last ten seconds, and a note names those that are left out. A silent node
keeps its counts. Errors have a rate, and a node that is out of touch is not green. A success ends the refusals without a route. A receipt
names its call and goes when another is asked for, and the browser keeps neither the page nor the id.

**Test:** `tests/monitoring/test_console_figures.py`, in Chromium.

**Cost:** None.
