# A promotion goes by what the standby has read

## The problem

With both clusters healthy, a promotion lost writes, destroyed a table, or left no primary. It ended by timers of 8 and 20 s, in states that were no cut. Every earlier trial had used a fast link.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A stretch without a point | Apply it and hold back the drops; replicate it in the standby's logs; keep it on the leader until its point has come | The last. Without the drops, writes that the primary refused would apply. The logs would need a new kind of entry, and twice the room |
| A leader that fails within a cut, with the archive lost | Name the tables that may be broken; end a cut at each job that alters or drops a table | The latter. Epochs make that moment a cut as they do for `restore --to`, and the catalog then leads the partitions as it did on the primary |
| When the primary is asked to stop | At once; when the standby is current; when it has what the archive had at the request | The last. The first leaves no primary if the standby is stuck, and the second never comes on a link that is slower than the writes |
| Two standbys | A conditional put; a claim and a listing | The claim, which needs nothing new of a folder or of S3 |
| Reading ahead | One reader across cuts; batches that are read to their end | Batches. A reader waits for its requests when it ends, which the loop must not |
| A promotion that is held up | Withdraw it; wait and say why | Wait. After a failover nobody knows whether a mark is on its way |

The options were weighed by reading, and only the chosen ones were built. At 8 Mbit/s, a load of 80 MB now takes 80 MB of reading, where 148 MB had brought no row.

## What is left

- A primary that is cut off from the archive, or silent in it for 15 s ([8 s at first](bugs/planned-switch-leaves-a-slow-primary.md)), passes for dead, unless [it answers directly](asking-the-primary.md).
- A leader without room for a stretch waits, and reads it again at each try.
- With a lost leader and a lost archive, the partitions may end at different moments after the printed time.
