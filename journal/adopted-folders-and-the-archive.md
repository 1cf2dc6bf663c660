# Adopted folders and the archive

**Problem.** A copy of a cluster's disks, adopted with `--original-is-gone` for a test, [wrote into the original's archive](bugs/copied-cluster-writes-the-originals-archive.md) if the original was stopped just then.
Its purge would remove the original's history. A cluster that was recovered from its disks has the same bytes, and must keep its archive. 305858cc is the last commit that gives the archive to both.

**Decision.** Such an adoption leaves a mark in the folder. A marked node writes no archive. A new disk marks itself too, before it joins. A mark goes with `archive start`, or when the node meets an unmarked one.

| Option | Outcome |
|---|---|
| Ask in `folder adopt` whether this is a copy | It already asks whether the original is gone, and the operator of a copy must say yes to start it |
| End the archive at an adoption | The usual case, one dead machine of three, would silently lose the archive |
| Pause after every such adoption | That case would need a command, though the other nodes prove that this is the original |
| Mark only adopted folders | A copy that gets one empty node, or replaces a disk, would write the archive again |
| Only a disk that the adopted folder knew ends it, and new disks take the mark over | Built first; bc7b3eea is the last commit with it. See below |
| **New disks begin marked** | Chosen. In a copy, no node is ever unmarked |
| A pause in the catalog | The same rule with one more command and a field. The node's mark is needed anyway, until a leader is there |

A pause loses no write, but new ones have no copy outside the cluster. So it is a critical problem in `status`, and a critical alert.

## A doubt that must be told can be missed

At first marked nodes told new disks of the doubt. One that came to lead the catalog before a message reached it would have written the archive, so a new keeper also asked most of the catalog's voters.
That still failed if all of those were new disks that had missed every message, as the simulator shows when it drops them. Now a lost message can only lengthen a pause, and the lists of disks and the round of each new keeper are gone.
The price: if every node that was unmarked dies before a new disk has had one answer, or every node loses its copy of the catalog, the archive pauses without need.

At level 2 nodes cannot ask. A new disk goes unchecked there, as in 0.8.0. An adoption's mark goes with `archive start`, or with the check that an unmarked keeper makes of its successors every ten seconds.

**Tests:** `tests/archive/test_archive_ownership.py` and `src/sim/adoption_cases_test.cc`.
