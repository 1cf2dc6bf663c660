# A standby from the archive

## The problem

A lost site needed a restore of everything into a new cluster, which could not catch up afterwards. The archive already had a consistent cut each second.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who follows | A command that runs for ever; the standby's catalog leader | The leader. A command is one more process to keep alive, and the cluster has elections already |
| How rows arrive | Remote learners of the primary's groups; steps in the standby's own logs | Steps. Learners would tie 1,200 groups to a second site, and give no cut. Steps reuse the restore, and the sites share only the archive |
| A group's position | A new field in manifests and result groups; the count of steps, with leaps | The count. One number that only grows makes a fill, the following, the promotion and the seal of the old primary the same rule, and changes no stored format |
| The cursor | In the catalog for each cut; every 15 s | Every 15 s, and with each change of the primary's catalog. Every node stores each version. A new leader repeats steps that change nothing |
| Whether a call sees one cut | Keep two versions of each partition; let it meet two cuts | The latter. The primary reads partitions at different moments too, and the call reports the earlier time |
| A planned switch | A command for the primary, and then one for the standby; one command, through marks in the archive | One. The operator need not know whether the primary lives, and the same mark stops one that comes back |
| Stopping the old primary | A flag in its catalog and a wait; a seal in every log | Both. A node that has not heard of the flag could acknowledge a write for as long as its lease lasts |
| After a purge | Always fill again; go on if the logs are unbroken | Go on, and purge the own files. A fill closes the standby, and at full size takes hours |
| The promoted cluster's archive | The same place; a new one | A new one. Its logs have other indexes, so it needs a new base either way |

## Tried by a second reader

A model followed the manual with clusters of one node: a planned promotion, a standby of the new archive, and its promotion after a `kill -9`. Throughout, a PostgreSQL table and a log without keys were written and followed.
It ran that twice, once with the old followers left running. After each promotion both followers went on without a copy, and both tables equalled their sources. `psql` read the standby, and `follow` and `--end` were refused there.

## Timed

`bench/standby` ran both clusters, MinIO and the driver on 26 cores that builds and tests kept at a load of 100 to 220, so the primary got two to three cores. Each run had 20,000 rows/s, and no checked answer was wrong.

| Mix and rate | The primary's calls on time | Lag: median; highest | Lost | Promoted after | 99.9% on time after |
|---|---|---|---|---|---|
| `recent`, 2,000 | 37% | 2.7; 4.0 s | 2.7 s | 7.9 s | never |
| `history`, 2,000 | 46% | 2.8; 4.4 s | 1.9 s | 8.4 s | never |
| `history`, 500 | 97% | 2.9; 4.1 s | 2.1 s | 7.9 s | 12.5 s |
| The same | 100% | 2.6; 3.4 s | 1.9 s | 8.3 s | 11.8 s |
| The same | 100% | 2.5; 3.3 s | 1.2 s | 8.7 s | 10.2 s |

At 2,000 the promoted standby did about as well as its primary had, with 39% and 36%. Nearly all of a promotion is the 8 s for which a dead primary's archive must be silent.
The manual had said that a lost primary loses about a second. With a distant archive it is about two.

## Wrong guesses

- *The keeper can promote once its follower is at rest.* With the archive gone, each new follower failed between two of the keeper's looks, so none was ever at rest. Asking the groups for their counts no longer counts as a change.

## What is left

- The promotion was not timed on a machine that can serve the peak, nor with real sites or a large ledger.
- `handed_over` is retryable, so a session of PostgreSQL's protocol repeats its query at the old primary until the deadline, and only then tells its client.
- One node carries a fill, with six groups at a time.
- The standby is closed while it is filled again. Filling a second generation beside the first would take twice the disk.
- The menu of filters is in no log, as its values may be personal. So a standby has sums only for what it is asked.
- A cut waits for the compiler when the primary has deployed a service.
