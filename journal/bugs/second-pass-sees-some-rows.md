# A second pass over rows got some of them, or none

**Status:** Fixed

**Found by:** the `sdk` tester, at b4b186c

**How it showed:** A search with `break` and then a loop summed too little.

**Cause:** A second `begin()` was refused only at the end of the rows, and copies of a range had their own flag.

**Fix:** Every second `begin()` ends the call, and the flag lives in the reader.

**Test:** `Ranges.EverySecondPassIsRefused`.

**Cost:** Services must be built again.
