# A row without a key is known by its source and position

Up to release 0.6.0 a row's `_digest` was a hash of its file's rows up to it, and the stored rows were the only memory of a file ([that design](sources-of-rows.md)).
So `load` had to guess from what was left in the table whether it had seen a file. Eleven known issues came from that guess, and six of them lost or doubled rows. One more was not listed: after
a key's rows were erased, one new line in the file stored them all again. Claims, holds, searches for forks and probes for old readings each closed some cases and refused some right files.
The last commit that has them is the parent of f6cd625.

Now each source has a record that outlives its rows, and where a file could be two things the user says which. [The format](../docs/internals/formats/sources.md) has the steps.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where records lie | in one partition for each table, as rows of a hidden table | The catalog is copied to every node. A map in the manifest is written again at each checkpoint. Spread by name, two files with one first row could not be told apart in one entry |
| A file's id | random | With a hash of the name, a rotated file's rows would meet the old ones. With a hash of the content, two days with equal sales would be one |
| A body's id | a hash of its bytes | A hash of its rows needs a second pass, and changes with options and new columns, which would double a retry |
| A file's hash | a polynomial over the rows as read, modulo 2^61 - 1 | Modulo 2^64, the Thue-Morse sequence of 4,096 rows and its opposite collide. A hash of the bytes would spare the parsing, but a file that is packed or saved again would be another |
| In a table with a key | only the key is hashed | With all values, a correction by `--timezone` and `replace` would be refused |
| An edited file | its old rows are found by a scan and deleted. It is refused if some have gone | To keep them and send only the rest corrects nothing, and an inserted line doubles a row. To replace without the count brings erased rows back |

**The record alone is not enough.** It moves after the rows and lies in another partition. A loader that dies between the two leaves rows beyond the position, and a node can pause between reading the record and
sending the shares. In both cases a row that is erased meanwhile would return. Ids for pieces do not help, as a grown file is cut at other places. So each partition notes the ranges of a source that it has taken, and the generation.
The note lies among the keyed writes.

**When may a note go?** At first it ended with those writes, after a day. So a load that was cut on Friday and finished on Monday brought back the rows that had been erased in between, and so did a follower's last batch. We listed that among the cases that cannot be decided, which was wrong.

| Way | Cost |
|---|---|
| Keep every note | 50 bytes for each file in each partition. A file a minute into 1,200 partitions makes 31 GB a year, also in a table that keeps a week |
| Refuse a late load | It needs a wall clock, and leaves the user no way to finish |
| The keeper of the records renews the notes of unfinished loads | It fails unsafely: they end while the keeper has no majority |
| The loader ends its notes | 1,200 more entries for each small file, and an error if a partition that it never needed is down |
| **Chosen:** notes stay until a node says that the record has reached them. It gathers 20 s of finished loads, and waits for nobody | One more entry for each partition in such 20 s. It fails safely: a lost entry leaves notes behind |

A follower's notes stay for ever, as a table has at most 256 followers. Each entry says itself whether its note lasts, so replicas that replay older entries agree with those that had applied them.

**The record is read before the file is opened.** Otherwise a slow load of a growing file can meet the record of a later load, find its own file shorter, and take it for rotated.

## Measured

Three nodes and the command shared four cores, on a machine that was busy with builds. There were 24 partitions, and the CSV file had 6 million rows and 263 MiB, with uneven keys. The releases ran in turn, three times each.

| Case | 0.6.0, s | Now, s | CPU of the nodes, s |
|---|---|---|---|
| First load, without a key | 6.9, 9.0, 7.4 | 6.3, 7.0, 5.9 | 16.6-18.8, now 15.9-16.7 |
| The same, grown by 1% | 33.2, 34.7, 31.9 | 1.2, 1.4, 1.4 | 40.4-42.1, now 0.2-0.3 |
| First load, with a key | 4.8, 5.0, 5.3 | 5.7, 4.3, 5.1 | 10.4-12.8, now 9.7-12.4 |
| 500 files of 20 rows, without a key | 12.5, 11.5, 12.3 | 4.0, 3.2, 3.0 | 4.9-5.5, now 1.8-2.0 |
| The same with a key | 3.0, 2.9, 1.7 | 2.9, 2.1, 2.0 | 0.9-1.0, now 0.9-1.1 |
| Deleting the grown file; by its name | too large | 7.2, 5.5; 7.8 | 12.1-13.2 |

Hashing the keys costs the command about 0.3 s of CPU for 6 million rows.

## Passing over the old bytes

That grown load was all parsing of old rows. The record already had the file's CRC, and a follower could already read from a mark. What stood in the way is that one row can change how another is read: a late `2,5` puts an early `1.234` in doubt,
and a last row may hold the total of all. To store that evidence would put sums and cells into a record that must outlive an erasure. So the record keeps six bits, such as "some number was doubtful", and the new rows are judged against the worst old rows that fit them.
Whatever that refuses is read again whole, which also gives the right line for the message. Checksums of the 8 MiB pieces would have served packed files too, but need three passes and up to a piece of parsing.

One more line after 2 M rows in 91 MB now takes 65 to 75 ms in three runs, against 0.9 s of the command's CPU for a parse. `cksum` needs 22 ms for the file.

## Wrong guesses

- A swap that names the record which it expects seemed harmless to repeat. A late copy of the one that creates a record made it again after its deletion, and the next load stored nothing. Swaps now apply once under their key.
- One hash of the first row seemed enough. After the table had gained a column that the file has, a copy had another first row and was stored again. The loader now asks for that row under each set of columns that the table can have had.
- A copy seemed to need no record. The tester, a model, showed that a file whose copy had outgrown it then looked rotated or edited, which doubled or deleted rows, and that a moved file was doubled by an edit of its first row. Every name now has a record of what it last held.
- A path seemed to name one file for the length of a load. The seeded test rotated it in between, in 4 seeds of 24, and the new file was read up to the old one's size. The check now reads the file that was measured, and later passes must meet its checksums.
- The claims could not all go. Whether an old log entry stored its rows rests on them, so `partition/old_claims` stays. They also tell the repeat of a body from 0.4.0 to 0.6.0, which keeps its old numbers.

## A second reading

Another model read `source_plan` and `checked_file` for lost and doubled rows, and found one kind of fault with three ways in. The record knew a file by its rows alone. So a file that was unchanged or grown, but *read* otherwise,
looked like a new one under the old name, and a job with a standing `--if-changed=rotated` stored all of it again. The reading changed when `--last-line=skip` left out a line that an earlier load had taken, when a line that was
taken unfinished was finished, and when a new column let in a row that `follow --rejects` had set aside. New zone rules would do the same. Noting each such cause in the record would miss the next one.
So the record now has the size and CRC of the file, and one that still begins with those bytes is never rotated. A CRC can be extended, so a follower reads only the new bytes. A sample of the first and last 4 KiB would be cheaper, but would
refuse a file with a key whose middle was corrected.

**Old tables with a key** took any file at first, since the key seemed to decide. But a key is only what the options make of the text, and 0.6.0's probes for old readings had gone. Such a table now needs the same adoption as one without.
The user's word alone was not enough: a grown file may need `--timezone` for its new rows, the refusal says so, and adopting with that option records a reading that never was. So `adopt` checks each key against the table, through the pages of `export`.

## Half a last line

A file `k,v⏎1,12` whose writer has closed it may be finished, or the start of `1,1252`. Editors and `"\n".join` save the first kind all the time, and a writer that has crashed leaves the same bytes, times and locks for ever.

| Tried in thought | Fails because |
|---|---|
| Refuse a last line without a line end in a file that has changed lately, as tables without a key do | It refuses most files that a user has just saved, and passes the crashed writer's after ten minutes |
| The same only if the last column is in the key | The same, for tables of links |
| Wait until the file has been quiet | Any wait is shorter than some writer's pause |
| Delete the half row when the line is finished | `1,12` may be a right row of another file, or the user may have edited `12` into `1252` |

So the half is stored, and what can be decided is decided later. When the line is finished, a half value is a conflict, or is replaced. A half *key* used to stay unnoticed beside the whole one. The record now notes that the file ended within a row, and the next load names that row.

## What is left

| Case | Why |
|---|---|
| A file with a new name and a new first row is new, even if it repeats stored rows or is a copy that is read under other options | Another till's export can have the same bytes |
| A body without a key that a release before 0.4.0 stored, or whose first row has gone, is stored again if it is sent after the upgrade | It has no claim |
| If the partition with the records goes on from an older disk, the files that it forgot are new | Their records were acknowledged writes, and went with the others |
| A CSV file whose writer has closed it in the middle of its last value is taken whole in a table with a key, and in any table after ten minutes | A finished file has the same bytes, and waiting does not tell them apart. See [below](#half-a-last-line) |
| A row with the header's names in another order needs `--headers=keep` | Two exports that were joined have the same bytes |
| An edit of a file that its copy has outgrown is refused | The copy would still say that the old rows are right, and its own later edit would bring them back. Deleting that file's rows works, as it is an erasure like any other |
| Each load reads two columns of all of its table's records | It was not timed beyond 1,010 records |
