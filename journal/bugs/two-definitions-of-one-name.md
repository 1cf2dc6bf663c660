# With one name defined in two files, a route ran the other's code

**Status:** Fixed

**Found by:** the `clients` and `edges` testers, at b4b186c

**How it showed:** Two structs `Report`, or two inline functions, gave one route the answer of the other.

**Cause:** The linker keeps one weak symbol of a name.

**Fix:** With several files, the build reads the debug information of each, and fails if a type, function or variable with external linkage is defined at two places.

**Test:** `test_two_definitions_of_one_name_fail_the_build` in `tests/sdk/test_service_checks.py`.

**Cost:** Each file of such a service is compiled once more, without optimisation. Equal copies are refused too. One header that macros make differ between files is not noticed.
