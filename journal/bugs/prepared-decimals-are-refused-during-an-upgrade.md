# Prepared decimals are refused during an upgrade

**Status:** Fixed

**Found by:** the tester of the fixes of sessions.

**How it showed:** With one node of three upgraded from 0.9.0, asyncpg's `amount * $1` got `0A000` on that node until all were upgraded. No release had the fault.

**Cause:** A coordinator of 0.9.0 describes with the digits of a stand-in and answers with those of the value. The new session took that for a changed column.

**Fix:** The digits of a statement with parameters are compared only if it was described at level 4.

**Test:** `src/pgwire/session_test.cc`, `TakesOtherDigitsForAChangeOnlyOnceValuesDoNotDecideThem`.

**Cost:** Other statements with parameters are not refused when only a decimal column's digits change. Their values stay exact, as each carries its own scale.
