# A service whose `row` called a function of nine parameters could not be deployed

**Status:** Fixed.

**Found by:** the compile tester.

**How it showed:** It built, and every deploy got a `503` with "map::at".

**Cause:** wasm2c breaks a head after eight parameters, and `BarredCode` knew only heads of one line.

**Fix:** `BarredCode` joins such lists, wherever they stand, before it reads by lines.

**Test:** `EitherShape.CallsFunctionsOfAnySignature`: up to 100 parameters, one and two results, direct and indirect.

**Cost:** None.
