# `build` refused two functions that each have a local `static` of one name

**Status:** Fixed

**Found by:** a tester, at b837c4a.

**How it showed:** Two routes in two files each had a `static constexpr` array called `names`, which was said to be defined twice.

**Cause:** The debug information has no mangled name for a local static, so its bare name was compared.

**Fix:** Local statics are left out. Two clash only if their functions do, and those are compared.

**Test:** `test_functions_of_two_files_may_have_local_statics_of_one_name` in `tests/sdk/test_service_checks.py`.
