# Adopted folders and the archive

**Problem.** A copy of a cluster's disks, adopted with `--original-is-gone` for a test, [wrote into the original's archive](bugs/copied-cluster-writes-the-originals-archive.md) if the original was stopped just then.
Its purge would remove the original's history. A cluster that was recovered from its disks has the same bytes, and must keep its archive. 305858cc is the last commit that gives the archive to both.

**Decision.** Such an adoption leaves a mark in the folder. A marked node writes no archive. The mark goes with `archive start`, or when the node meets an unmarked disk that its folder knew.

| Option | Outcome |
|---|---|
| Ask in `folder adopt` whether this is a copy | It already asks whether the original is gone, and the operator of a copy must say yes to start it |
| End the archive at an adoption | The usual case, one dead machine of three, would silently lose the archive |
| Pause after every such adoption | That case would need a command, though the other nodes prove that this is the original |
| Any unmarked peer ends the pause | A copy that gets one empty node, or replaces a disk, would write the archive again |
| **Only a disk that the adopted folder knew ends it, and new disks take the mark over** | Chosen. The first start writes the catalog's disks into the mark |
| A pause in the catalog | The same rule with one more command and a field. The node's mark is needed anyway, until a leader is there |

A pause loses no write, but new ones have no copy outside the cluster. So it is a critical problem in `status`, and a critical alert.

## What is left

Marked nodes tell their peers at every change of the catalog and once a second. At first that was all, so a new disk that came to lead the catalog before a message reached it would have written the archive.
Now a new keeper also asks most of the catalog's voters before it writes. It misses the doubt only if all of those are new disks that have missed every message. No test provokes either race.
At level 2 nodes cannot ask. There the mark goes with `archive start`, or with the check that an unmarked keeper makes of its successors every ten seconds.

**Tests:** `tests/archive/test_archive_ownership.py`.
