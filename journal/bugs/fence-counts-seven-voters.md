# A fence counts only seven voters

**Status:** Fixed

**Found by:** the `members` tester, at b4b186c.

**How it showed:** With twelve voters, two of them dead, writes passed and reads did not.

**Cause:** Dead voters kept their places in an array of seven.

**Fix:** The list has no bound. A move also has at most one voter more than `replicas` now.

**Test:** `Survivors.PassAFenceWhicheverMinorityOfManyVotersHasDied`.

**Cost:** A larger row for each led group; not measured.
