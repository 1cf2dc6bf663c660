# A parameter had two types in one statement

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** `qty between $1 and $2 and $1 <= $2` compared 2 and 10 as texts.

**Cause:** Each use of an untyped text was a quoted constant of its own.

**Fix:** The coordinator settles the type of a parameter that is repeated or cast before it plans. In a session, `ORDER BY $1` is a value.

**Test:** `tests/postgres/statements/parameters.test`.

**Cost:** A statement with untyped parameters is bound once more.
