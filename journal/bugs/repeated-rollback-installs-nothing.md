# A repeated rollback could make a version without code live

**Status:** Fixed.

**Found by:** the core tester, at b4b186c.

**How it showed:** A repeat under a key that was just being forgotten got `200` with an artifact of zeros. Calls and backups then
failed.

**Cause:** A repeat skips all work and proposes an empty version, trusting the catalog to answer from the key.

**Fix:** Such a proposal says that it is only a repeat, and gets a `503` if the key has gone.

**Test:** `ChangeKeys.ARepeatWhoseKeyHasGoneMakesNoVersion`.

**Cost:** None.
