# The fuzzer of commands took a hold's outcome for a fault

**Status:** Fixed

**Found by:** the project's own fuzz stage.

**How it showed:** `commands_fuzz` aborted on a `HoldState`.

**Cause:** It decoded every outcome as that of a write. A hold's is an index.

**Fix:** It checks that applying the entry causes no local fault, and no longer decodes the outcome.

**Test:** The input that failed passes, as did six runs of 25 s.

**Cost:** None.
