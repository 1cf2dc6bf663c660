# A node on an empty disk is taken to be out of reach, so leaders change every 4 s and its rebuild may never end

**Status:** Fixed.

**Found by:** the tester of the fixes of calls and moves, at 098f4d9. The fix b1a7c32 caused it; 0.4.0 does not have it.

**How it showed:** Node 3 of three came back on an empty disk. No link was cut. A partition's copy took 15 s, and that partition changed its leader every 4 s for as long as the copy ran.
With steady writes that had the log cut during the copy, the node finished five whole copies in 80 s, the epoch went from 2 to 20, and the partition still had only two sound replicas. 0.4.0 was whole after one copy, in 15 s, with no change of leader.
The run had low values of `snapshot_bytes_per_second` and `log_keep_bytes`. With the defaults, the changes of leader should begin once a group's repair takes over 4 s, its wait for a turn to be copied included.
This breaks Recovery in guarantees.md, and "one copy is enough however often the log is cut" in replication.md.

Throughout every rebuild, even one of a second, `status` also warned "Node 3 is running, but nodes 1, 2 cannot connect to it", and advised checking addresses, certificates and the network.

**Cause:** `GroupStatus::silent` lists nodes, not members. The member of the lost disk stays a voter until the new one replaces it, and is silent for good. Both have the same node id.
So `Mover::get_out_of_the_way` takes the learner to be silent, and hands the group over. The next leader does the same. Only the leader that served a copy keeps the entries that follow it, and it drops them when it stops leading, so the learner needs another copy.
`Reporter::inspect` reads the same list, and names the link.

**Fix:** `silent` holds members, and a link is named only for the disk that the catalog has on record.

**Test:** `tests/disks/test_rebuild_under_writes.py`.

**Cost:** None.
