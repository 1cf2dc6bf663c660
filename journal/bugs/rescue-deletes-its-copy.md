# The rescue from a lost majority deletes the copy that it is given, and one whole disk cannot serve

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c.

**How it showed:** With one disk of three and a copy of a disk that had been replaced since, the copy was deleted at once and no group got a leader.

**Cause:** Any replica could tell another that it was removed, whatever had become of the group since. Nothing let a minority go on.

**Fix:** Only a leader whose voters all run and hold the group has a replica delete its files. Voters that are declared lost give up their seats if no quorum is left, and are shut out for good: rule 7 of [the design](../doubt-and-swaps.md).

**Test:** `Survivors.AreNotDeletedUntilTheGroupIsWholeWithoutThem`, `Survivors.ShutOutLostDisksThatReturn`, `Survivors.DoNotGoOnIfTheGroupLivesElsewhere` and `test_the_last_disk_goes_on_once_the_others_are_declared_lost_and_they_stay_out`.

**Cost:** A removed replica keeps its room while a voter of its group is away. The operator must declare both disks lost.
