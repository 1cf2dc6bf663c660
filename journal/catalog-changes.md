# Late changes, and a catalog that went back in time

## Why two entries alone are not enough

Any entry that a leader has logged may commit minutes later, and the state machine cannot tell that it is late. That holds for the
second of two entries as well. A fenced read of the catalog settles it, but writes and calls go by each node's copy, and make no such read.

So the first entry does more than mark the change: it takes away what the change would make wrong.

| Change | After the first entry | Before the second is proposed |
|---|---|---|
| A drop, or a shorter retention | nodes refuse the table's writes | every partition has the first entry as the table's floor, and refuses rows from older copies |
| A deploy, rollback or removal of a live service | a coordinator reads a fresh catalog for each call of it | every result group has the first entry as its floor |

A late first entry does no harm. A late second entry finds that no row was acknowledged, and no call ran on an old copy, since the
first. The catalog's leader clears an announcement after 20 s, and those that it inherits at once. A second entry that finds its
announcement gone is a first entry again, so the order of the log decides. The state machine chooses which changes need two steps,
since the asker's copy may be old.

A floor never has to be lowered. A copy at or above it either shows the announcement, or shows how it ended. So nothing must reach the
partitions when a change is given up.

Grants take one entry. A node refuses a token or a right only after a fenced read, and that read settles them.

## Why a version has a hash

The rescue from a lost majority may go on from a replica that had missed changes, while other nodes' copies have them. The group then
gives the same numbers to other commands. Each catalog therefore keeps a hash of its history for its last 256 versions, and
"has version 12" became "includes version 12 with this hash" wherever a lease, a refresh or an acknowledgement rests on it.

A leader that meets a copy which is not behind, and which its group does not include, commits a catalog that is later than both.

- Jumping past the copy and keeping the group's content would bring back tokens whose revocation had been acknowledged.
- Taking the copy whole would undo what the group has acknowledged since the rescue, if the copy's node was away until then.

So it takes the copy's tables, services and principals unless the group has changed its own since the two parted. It has the nodes of both,
and the copy's placement, as [the other groups have not gone back in time](bugs/rescue-splits-a-healthy-group.md). The leader computes the result and the entry carries it, so replicas cannot disagree.

## Entries of earlier releases

Replicas replay old entries from different checkpoints. So the new rules apply only to entries that say so (`RequestChange::guarded`),
and the lineage begins with an entry of its own.
