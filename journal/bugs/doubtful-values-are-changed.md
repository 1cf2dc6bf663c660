# Doubtful values are stored as others

**Status:** Fixed

**Found by:** the `usage` tester, the `loading` tester and the `known` tester, at b4b186c

**How it showed:** Seconds under `epoch=ms` fell in 1970, `""` of a file that quotes everything was text, escapes were kept, 2^53 + 1 and
`1.23457E+10` were rounded, a year became 10000, and spaces after a quoted header were stored.

**Cause:** Each reading lacked a check.

**Fix:** Each is refused with its cause, and with an option where it can be meant. Spaces are trimmed.

**Test:** `tests/loading/test_misreadings.py`, `test_a_doubtful_file_is_refused`

**Cost:** Feeds that rely on one of these readings need the option.
