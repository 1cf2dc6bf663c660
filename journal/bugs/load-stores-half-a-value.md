# `load` stores half of a last value

**Status:** Open

**Found by:** the known-bugs tester

**Test:** `test_half_a_last_value_is_not_stored`, which is expected to fail

**What failed:** Demanding `--last-line` for every such line failed 17 tests of loading, among them those that expect UTF-16, bzip2 or xz to be named. It was undone.
