# Zones whose names have no slash did not exist

**Status:** Fixed.

**Found by:** the contracts tester.

**How it showed:** `NamedZone` and `load --timezone` refused `Singapore`, `Japan` and `CET`.

**Cause:** `find_system_zone` demanded a slash, to keep out `localtime`.

**Fix:** A name without a slash must start with a capital, as every zone does and no other file of the database.

**Test:** `TimeZones.FindsOnlyNamesOfTheDatabase`.

**Cost:** None.
