# A histogram with a parameter is refused

**Status:** Fixed

**Found by:** the tester of the fixes of sessions.

**How it showed:** Through asyncpg, `floor(amount / $1) * $1` with a whole number got `0A000`, also when it was prepared again. 0.9.0 answered, and no release had the fault.

**Cause:** A rounded quotient times a number with a scale is a float. The description's stand-in has a scale and the value has none, and the new check of promised types refused an exact number for a float.

**Fix:** An exact number is sent as the float that was promised, as in 0.9.0.

**Test:** `tests/postgres/statements/parameters.test`.

**Cost:** A prepared statement whose float column is replaced by an exact one of the same name goes on getting floats.
