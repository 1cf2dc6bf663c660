# A `long` took a total of three billion as negative

**Status:** Fixed.

**Found by:** the tester of services.

**How it showed:** `long shown = total` gave -1294967296, and a minimum that began at `LONG_MAX` gave 2147483647.

**Cause:** The check of conversions let every change of sign pass, and no query looked for the limits of `long`.

**Fix:** An unsigned number beyond `LONG_MAX` ends the call as it becomes a `long`, unless it is within 65,536 of `npos`, or no lower than the latest `size_t` that went below zero. A cast of a `uint32_t` to `long`, and a limit or a `~` of 32 bits that widens, are compile errors. `static_cast<long>` of a `size_t`, and a `long` that starts at `LONG_MAX` and is only compared, are still C++ for 32 bits: refusing them would refuse much code that is right.

**Test:** `size_to_long`, `long_max` and their neighbours in `test_standard_library.py`.

**Cost:** Built services run as before. In a new build, a hash that is kept in a `long` ends the call.
