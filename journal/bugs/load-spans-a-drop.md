# A load that spanned a drop and a create ended well with a part of its rows

**Status:** Fixed.

**Found by:** the connectors tester, at eff5589.

**How it showed:** The table was made anew during a load of ten pieces. `load` printed "20000 inserted", and the new table had the last 13,722 rows. If a column's type had been mended, the next load of the file left 33,727 rows for 20,000.

**Cause:** The command read the schema once, and its pieces named the table only by its name.

**Fix:** A schema comes with the header `Tallyhost-Table-Id`, and `load` sends it back with each piece. A node that has another table under the name confirms its catalog, and answers `404`.

**Test:** `tests/loading/test_load_over_a_drop.py`.

**Cost:** One header. A load that had stored nothing yet is refused too, and must be run again.
