# Where two histories look alike, the node waits

Release 0.6.0 had five open bugs with one root. In each, two runs give a node the same disk, settings and messages, and it must serve in one and must not in the other. We had proved that each time, and then chosen to serve.
Around that choice grew guesses that caught some of the bad runs: a note in boot memory of where the catalog had last been, the hand-over of that note between folders, and one call to each lost node. The commit b837c4a has them all.

A proof that a node cannot know is a reason to ask somebody who does.

## Too few disks

Doubt works because a group has a sound disk among those that it asks. That holds if the group has more than `replicas / 2` disks that are not lost. With fewer, all may be old copies.
This one condition covers the only node of a cluster, two nodes with five replicas, and the survivor of a rescue.

Such a group now stays in doubt until a leader of the catalog has confirmed the node's copy since its start. The present catalog then names the present holders. If the catalog's own group is that small, no leader can come, and only the operator's word ends the wait.
An old copy so never leads, and empty nodes cannot join it, which ends the fork that was as large as its group.

| Option | Verdict |
|---|---|
| Wait for the whole node, not for each group | A cluster that reboots with one rescued partition on each keeper of the catalog would never elect the leader that could vouch for them |
| Wait if no *other node* has answered | A gateway that slept while the cluster grew answers, and knows nothing |
| A rescued group serves only once its voters are back | It also closes the hole, since no copy of a lone survivor could ever lead. But a cluster with one machine left would serve nothing, not even a backup, until a second has been found. Waiting only after a start without proof is as safe |
| A second `declare-lost` as the word | It is the command that the operator has just learnt to run when something waits, and an only node has nothing to declare |
| The word as an HTTP request | It must be authorised by the very catalog that is in doubt, and `cluster up` would have to send it after each start |
| **The word as a file in the data folder** | It needs only access to the folder |

A word that stayed in the folder would be copied with it. So the node looks for the file twice a second for as long as it runs, and deletes it, whether or not it waits.
We first let a word wait there for a stopped node. A tester copied the folder between the word and the start, grew the cluster, and put the copy back: it served unasked, without an acknowledged row.
Now a word that a node finds at its start does not count. A word bound to its file's inode would have kept the convenience, but a snapshot of the volume keeps inodes too.

`standalone` is the same word, given once. It is true only while the cluster never grows, so such a node refuses every newcomer, and refuses to start if its catalog has another node. `cluster up` does not use the setting, since a local cluster may grow without a restart.
Its folder lists every node that it ever had, so it vouches through the node's environment at each start while that list is short.

The rules that set a fork aside stay. They are the only defence after a mistaken word, and their tests now make that mistake.

## A folder has a home

A clone of a stopped node and a node that was moved differ only in the operator's intent. So a folder bears a hash of its machine's id and its path, and a node refuses any other.

- **The address is no part of it.** Addresses change by themselves, and every node would then stay down.
- **The mark is a file's name.** It has no content that could be damaged, and needs no room.
- **Asking only the copy is not enough,** as [we had seen](bugs/only-voter-misses-that-its-copy-ran.md): the original would still start. So a move begins by releasing the original, and a copy of an unreleased folder needs `--original-is-gone`.

## What no node can know

`docs/guarantees.md` states these as assumptions.

- **A false word.** The node asks because both runs look alike to it, so it cannot check the answer either.
- **A clone with the same machine id, path and secret.** In one run the machine is stopped and comes back under a new address. In the other it stays stopped, and its clone starts under that address. Every byte on every disk and wire is the same, and waiting would stop every node whose address changes.
- **A reboot while another disk of the group is gone** still waits for `declare-lost`. [The proof](bugs/reboot-waits-for-a-dead-node.md) stands, and waiting is the right outcome.
