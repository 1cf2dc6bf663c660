# A list of strings from an ordinary HTTP client matched nothing

**Status:** Fixed

**Found by:** the `clients` tester, at b4b186c

**How it showed:** `cards=c_1%2Cc_2` gave 0.

**Cause:** It was one string with a comma.

**Fix:** In a query, a list of strings whose only commas are encoded gets a `400` with a spelling for each meaning.

**Test:** `Plans.AListOfStringsWhoseOnlyCommasAreEncodedIsRefused`.

**Cost:** Services must be built again. A lone string with a comma needs a plain comma at its end.
