# An only node that has rebooted a hundred times takes more than its `memory`, with no rows at all

**Status:** Fixed

**Found by:** the record tester, at d0bcc98. The change from 16 reigns to 256 in 1a1df91 caused it; 0.4.0 passes the test. It is minor.

**How it showed:** A cluster of one node with 2,400 partitions, no table and a `memory` of 512 MiB was killed and started without its boot memory, as after a reboot or in a new container. At the 105th start its resident memory passed 512 MiB.
With 1,200 partitions and 1 GiB it took 45 MiB at first, 287 MiB after 100 reboots and at most 844 MiB, and its folder grew to 453 MB. 0.4.0 took 134 MiB after 100. After 260 reboots that cluster was grown to three nodes, and each idle node took 450 MiB after its next reboot.
Restarts that keep the boot memory stay within the bound. No row was lost. It breaks "A node keeps its resident memory within `memory`" (configuration.md).

**Cause:** From the code; no profile was taken. Each such start appends a membership with all earlier reigns to every group's log. `raft::Log::configurations_` keeps a decoded copy of each until the log is cut, which an idle group's is not for long. So memory and log grow
with the square of the reboots, and `memory` does not count it. The journal gives the cost as 3 KB for a membership, but there is one for each reboot and group.

**Fix:** A group whose log has over three reigns after its checkpoint makes a new one, so the next start reads none of them back.

**Test:** `Generations.AnOnlyVoterReadsBackFewMembershipsAfterManyReboots`.

**Cost:** A checkpoint of every group at each fourth reboot of an only node. A node that is always killed within its first seconds makes none, and still grows.
