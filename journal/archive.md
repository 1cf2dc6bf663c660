# The archive

The first part is put together from the code and its commits, since no notes were kept while it was built. The rest was written with the work.

## The problem

Up to 0.6.0 a backup saved each partition at a slightly different moment, and users then had to send their later writes again by hand. No rule could tell what such a write had
[first met](time-after-a-restore.md), so one could be lost or undo a later one. Each backup took the full size, 573 MiB for 10 M payments, and there was no way back to the minute before a mistake.

Expiry and the ageing of keys are log entries already, so a replay of the logs has the order that clients cannot reproduce. But 1,200 partitions make 1,225 logs, with no order among them.

## The design

| Question | Choice | Why |
|---|---|---|
| What orders the logs | Lamport's clock in microseconds, the *epoch*, on every message and entry | With times of day, a wrong clock could put a result before the row that it counted. Any epoch is a consistent cut |
| Who writes | The catalog's leader, in one round a second | One segment and one head a second, however many groups there are. Idle groups are covered too. All bytes pass through that node |
| A deposed writer | It writes only committed entries, under names of its own | The store needs no lock and no conditional write |
| A gap or a rescue | A new base, copied beside the rounds | No write ever waits for the archive |
| When else a base is taken | Once the logs outweigh the last | That bounds the replay, and bases cost no more than the logs do |
| A plain backup | Each partition's [hold](backup-holds.md), and its entries up to one epoch | It is a cut too, so the held expiry and the checks of a backup's clock could go |

## A time gave the wrong state

A tester restored to a time in a gap of the archive, after a node's clock had been fast for a while. The epoch starts from the time of day, so such a node takes all others ahead for good.
The restore counted back from the next *point*, a pair of epoch and time, as if the two passed alike.

The new tests write four rows and restore to the moment after each. They got 2, 2, 3 and 4 rows. Two more ways to go wrong turned up while they were written. An epoch that is ahead
stands still while no node runs, which gave 0, 0, 3 and 4. And one spell of a slow clock drew earlier times to itself, which gave 2, 2 and 3 of three.

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Count forward from the point before | It is wrong after the jump instead of before it |
| Find the jump among the entries' epochs | A jump of 3 s looks like 3 s without a write |
| Each node remembers its jumps | A restart, which is what causes them, loses that |
| The catalog logs a mark when it sees a jump | The first writes after a restart come before the mark |
| Each entry carries its time | 8 bytes an entry, and no arithmetic on epochs. The cut ends with the last entry that is in time |

A leader's own clock would then misdate its entries. Each sweep already tells every node what most clocks showed in the last one, so a node that differed by more than that sweep took, and 50 ms, follows the others.
Its first two sweeps after a start are not covered. A date from then that lies outside the points around it is counted back from the next point.
If most clocks are wrong, their history looks like one in which they were right, and the guarantees say so.

## The archive broke in silence

The writer kept the head in memory, and wrote it over whatever the folder had. After a reverted snapshot or a deleted segment, each new head named a missing file, and `status` showed a lag of half a second.

| Option | Why not, or why |
|---|---|
| Read the last head back | It finds a revert, and no single lost file |
| Look for everything in every round | A day has 86,400 segments, which are 87 listings in S3 |
| Write the lost segments again | The nodes' logs may not reach, and a lost block needs a base anyway |
| The head, the newest segments, and one more folder each of logs and blocks in every round | A fixed cost, and one remedy. A pass over 1,200 partitions takes 20 minutes |

Segments moved into folders of a thousand for this. A small cluster has its new base within seconds, before any alert could fire, so the head records the loss and it is shown for a day.
That audit saw names, and only those of the latest span. It now also reads four objects a round, through all spans in turn. A loss in an old span marks that span, so that it is reported once, and costs no base.

## The folder went back while nobody looked

A new writer believes the head that it finds. If the folder was put back while no node ran, it caught up or took a base, and said nothing.

| Option | Why not, or why |
|---|---|
| The catalog notes how far the archive has come | Each note is a new version, which every node fetches and stores |
| An entry in the catalog's log for each round, without a version | An idle cluster never rests, and a checkpoint forgets it just when it is needed |
| Each node remembers the last head that it heard of | A deposed writer's late head looks like a loss, and the one node that knows may be down |
| Report the harm instead of its cause | Built. If the logs still reach, the archive fills up again and nothing is lost. If not, there is a gap, and every gap is now a loss |

A lost disk makes a gap on purpose. It stays quiet only if the head is under ten seconds old, so it cannot hide a folder that went back. Bases without any head are a loss too.

A second reader found the mirror image. If the *cluster's* only disk is put back, and its logs grow past the head before a writer reads them, the archive joined two histories. A restore then had rows that the cluster
had lost, and lacked acknowledged ones. The head now has a sum of each log's last entry, which a new writer has checked. The S3 store, the encryption and the restore of results gave no loss on that reading.

## S3

| Client | Why not, or why |
|---|---|
| The AWS SDK for C++ | It has every source of credentials. Debian 12 lacks it. conda-forge's has 8.4 MB of its own, and brings another OpenSSL and C++ library, so it would need a program to itself, as Arrow does, outside the sanitizers |
| libs3 | Debian has it. Not tried: it is a layer over libcurl, which can sign by itself |
| The project's own HTTP client | It would need signing and proxies written anew |
| libcurl's SigV4, and pugixml | Debian keeps both. With its libraries, libcurl adds about 10 MB to the bundle, and 5 ms to a start of 27 ms. It finds no credentials, and 7.88 signs a URL as it is given |

Credentials in the catalog would be simplest to set, but the catalog is in every backup. So each process reads its own. Errors show only S3's code, as its messages may repeat the request.
Beside the tests against MinIO, one run by hand used TLS, a private authority and a session token. Nothing has run against Amazon.

## Encryption

It wraps any store, so the archive's code knows nothing of it. OpenSSL's AES-256-GCM was linked already. Each object has a key of its own from a random salt, so no count of objects wears a key out, and its name is authenticated, so none can stand in for another.
S3's own encryption would not cover folders, and a passphrase would need a slow derivation and still be weaker than a key file. A reader with a key refuses a plain archive, or anyone who can write there could put one in its place.

## Figures

From `bench/archiving`, into a folder, without encryption. Three nodes and the driver shared four cores of a busy machine, so allow 10%. All runs wrote 20,000 rows/s.

| Run | Result |
|---|---|
| `hour` in 12 partitions of three replicas, at 2,000 calls/s of class B with `--window-scale 0.0005`; six pairs of 20 s | A median lag of 0.5-0.6 s, and at most 1.1 s. 1.71-1.81 cores with the archive and 1.67-1.93 without, so its cost is below the noise. All calls on time. 1.8 MiB of logs a second |
| The same at 2,000 calls/s of `recent`, about seven times what those cores answer; three pairs | A lag of at most 1.0 s. 12.6-13.7% on time with it, and 12.7-16.2% without |
| `day` in 1,200 partitions of one replica | A base of 1,880 MiB in 16 s. A restore of 110.7 M rows, with 30 s of logs, in 19 s |
| Its second base, after 0.57% more rows | 52.5 MiB, or 2.8% of the first |

A later run had `day` in 1,200 partitions of one replica on three nodes, with 2,000 calls/s of class B as above. Other work shared its nine cores, and swamped them from the second base on.

| Run | Result |
|---|---|
| Three pairs of 15 s | A median lag of 0.6-0.7 s, and at most 1.2 s. 2.23-2.32 cores with the archive and 2.07-2.49 without. All calls on time, so this bounds the cost at that rate, and is no measure of goodput |
| One run while swamped, with 4% of the calls on time | A lag of at most 3.9 s |
| A second base after 0.29% more rows | 94 MiB of rows beside the first one's 1,932, and 64 MiB of results beside 93 |
| A restore of 112.3 M rows | 110 s, with 8 s of the command's CPU |

The guess was that a second base is small because blocks are shared. It overlooked the results, which each base dumped anew: after 20 s at 2,000 calls/s, 137 MiB for some 17 MiB of new ones.
Dumps are now cut where the hash of a result's key says, about once a mebibyte, and the archive names their files by content. The same run then stored 92 MiB. That is still far above 17, as each of the 24 groups had only 5 MiB,
and its first and last files always change. The records of idempotency keys are in the order of their hashes, so every base stored all of them again: 150 GB after 30 days at 2,000 calls/s.

A group's progress now has a file of its own, and results are cut about every 256 KiB. By arithmetic a base then repeats 6 MiB of results in place of 48; only a unit test has checked that.

One scan now deals the keys into a series of files for each day of publication, and a base stores only those of the days since the last one, and of the day that is being forgotten. Sorting by call would need a sort of 200 M keys
a group. Finer series would spare part of one day, and cost a buffer each. All series advance through the hashes together, so a peer that loads the dump still gets its keys nearly in order.

## What is left

- A partition's newest block is stored again whenever it has been merged. With `hour` in 120 partitions, which have less than a block each, a second base stored all 97 MiB again.
- The archive grows until a purge. It has no retention of its own.
- A purge removes the old objects between two rounds, so the lag grows for as long as that takes, and the purge has to be repeated if it takes over a minute.
- A restore reads the segments six times, or eight with `--to`. That is cheap from a folder, and is paid for in S3.
- A dump of results may be ahead of its checkpoint, and the restore replays the entries between once more. That changes no result, but can count up to ten seconds of ageing twice.
