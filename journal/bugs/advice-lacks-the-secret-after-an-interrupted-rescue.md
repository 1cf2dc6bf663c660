# After an interrupted rescue, `status` advised a command that was refused

**Status:** Fixed.

**Found by:** the tester of the fixes to rescues and archives.

**How it showed:** The catalog had a leader, but no node a lease. The advised `declare-lost` lacked `--secret-file`.

**Cause:** The advice took a leader for proof that tokens can be checked.

**Fix:** It also needs a node that is in touch.

**Test:** `Diagnosis.AdvisesTheSecretWhileNoNodeHasALease`.

**Cost:** None.
