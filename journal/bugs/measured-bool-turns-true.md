# The value of a `Max<bool>` turned from false to true

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** `emplace(key, max.value())` into a map of `std::optional<bool>` stored `true`, and `std::max(best, max.value())` did not compile. No release had this.

**Cause:** The fix for [empty measures](empty-measure-turns-filter-off.md) made `value()` a subclass of `std::optional`, which the library converts through `operator bool`.

**Fix:** `value()` and `quantile()` give a plain optional again. It is const, so a filter knows one that comes straight from a measure.

**Test:** The cases `measured_bool`, `deduced_optional` and `empty_measure` in `tests/sdk/test_right_services.py`.

**Cost:** An empty value that is first kept in an `auto` variable now ends the call when a filter gets it, like any other copy.
