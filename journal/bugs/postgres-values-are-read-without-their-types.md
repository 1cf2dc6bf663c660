# The PostgreSQL follower read every value as a number of JSON

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** Under `--decimal-mark=comma`, the text `1,859` became 1859. The bits `101` became 101, and a `float8` of 1e15 was refused for an integer.

**Cause:** `PgRows::read_cell` took no account of the type there.

**Fix:** `read_value` reads a text as `load` does, refuses bits, and writes a large float in full. A feed that 0.7.0 began reads its keys as before.

**Test:** `test_the_decimal_mark_applies_to_texts_of_postgres` and the next two in `tests/follow/test_followed_values.py`.

**Cost:** Two queries at each connection. Without the option, the text `1,859` is now a bad record.
