# `--null=` swallows the next file, and `--admin=` makes an admin

**Status:** Fixed

**Found by:** the `loading` tester, at b4b186c

**How it showed:** `load t --null= a.csv b.csv` stored only `b.csv`, and exited with 0.

**Cause:** CLI11 takes `--name=` for `--name`.

**Fix:** `parse_arguments` splits `--null=` into two words, and refuses every other such option. `--ca ""` is refused too.

**Test:** `tests/loading/test_load_advice.py`, `test_an_empty_null_swallows_no_file` and `test_any_other_empty_option_is_wrong_usage`

**Cost:** An empty partition key must be written `--key ''`.
