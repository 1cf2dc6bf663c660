# The fault run could not catch several things that it claimed to check

**Status:** Fixed

**Found by:** the `promises` tester, at b4b186c.

**How it showed:** `./dev faults` passed on code that broke promises which it names.

**Cause:** Its checks had slack, and its clients and faults left cases out.

**Fix:**

| Check | Now |
|---|---|
| `deploy` | An attempt without an answer stops excusing its artifact once its key is acknowledged, and six deploys in seven have a key. A second service is deployed and removed |
| `not late` | A write gets no slack beyond its deadline. Drops are sent once, and looked for after theirs |
| `write once` | A write to several accounts of one partition must show in all or none |
| `progress` | Long runs lose nodes and newcomers for good, drain two at once, and replace disks during a move as soon as `status` allows |
| `restore` | Keys of calls and changes are repeated, and erased results and revoked tokens are asked for |
| `purge`, backups | Both must succeed after the faults. A promise that every run should meet fails the run if it had no case |
| `revoked` | Rights are taken away, and principals removed |
| `columns`, `errors` | Slow answers are judged too. A table is made again with another type, and new tokens come with large bodies |
| `P4 receipt` | No answer may name an older epoch than one that ended before it |

It still does not slow a disk, repeat a write's key after a restore, change `version_by`, reboot a node beside a lost disk, or check the minute within which an unacknowledged revocation holds.

**Test:** `tests/tooling/test_fault_checker.py` doctors a record for each new check of answers. On b4b186c the first run of the new clients caught the `401` for a new token with a large body.

**Cost:** The short run in the tests takes one more backup and purge.
