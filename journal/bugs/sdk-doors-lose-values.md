# The SDK cut or changed numbers in silence

**Status:** Fixed

**Found by:** the `sdk` and `usage` and `answers` testers, at b4b186c

**How it showed:** Values of 128 bits, unsigned values, times in other units and fractional durations were cut in keys, measures, filters and answers. `Max<double>` of an integer slice skipped rows.

**Cause:** Each door converted in its own way, through an `int64`.

**Fix:** One conversion, `exactly<T>`, keeps the value, or does not compile, or ends the call. Unsigned 64-bit keys and extremes keep all their bits and their order. The shortcuts of `Min` and `Max` run only on cells of their own type.

**Test:** `sdk/test/doors_test.cc` pairs the doors with ten types at their edges.

**Cost:** Services must be built again. `ApproxDistinct` of times or durations in units above a microsecond gives another estimate.
