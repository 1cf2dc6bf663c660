# A name is one file

**The problem.** Release 0.8.0 told from a file's rows, inode and times whether it was a loaded one that had grown, a copy, the next log or a correction. It [asked when in doubt](alike-logs.md), and still lost rows with status 0:
a [quiet log](bugs/renamed-logs-lose-their-openings.md) has the same rows as a backup of its successor. [Corrections](bugs/half-corrected-file-is-counted.md) of over 4 MiB showed calls both versions. Over half of the late finds in `load` came from the fixes of earlier ones.
The decisions were spread over 1,238 lines that read files as they went, so they could be tested only through whole clusters.

**The rule.** A file's name is its path without `.gz` or `.zst`. What the file holds may get it refused, but never makes it another source's. Snowflake's and Databricks' `COPY INTO` also go by the name.
`plan.cc` decides from a record and a few facts about the file, and its test is a table.

| Option | Outcome |
|---|---|
| Better guesses | Each of three had new misses. A copy followed by an append leaves the same files as a rotation by copy and truncation |
| The name alone | A till's export that is moved to `done/` is stored twice. So a new name with a known first row is refused, and `source rename` takes a folder |
| The name with its `.gz` | Each dated log is refused, or doubled, on the day that it is packed |
| Refusing every changed file | `customers.csv` is overwritten each night. Keys make it safe to send it whole |
| Corrections in place | They needed an endpoint, up to eight scans and 256 MiB in the loader, and were atomic only up to 4 MiB. `--replace` is atomic at any size, but needs all files |

**What went.** Rotations, kept ends of texts, corrections, traces, the scans for lost rows, and five options. 305858cc is the last commit with them. Users lose the tailing of a log without keys under one fixed name, and the correction of one file in one step.

**What stays.** A name that is reused for a file which begins with all of its old rows still reads as growth. The first reuse that differs is refused, also when the new log is still empty, as that is the earliest sign.
A new name with a source's bytes is refused if that was read with other options, since those change the first row. It costs one listing of the records for each command that has a new file.

**Two files of one name.** `gzip` leaves both for a moment, `gzip -k` for good, and a link to the live log is a third way. Planned one after the other, two files with keys would fence each other. So the longest stands for all, and the others must be beginnings of its text.

**Empty files.** A quiet day leaves one, and so does a failed export. They passed under `--if-changed=rotated`, and now do under `--last-line=skip`, which says that files are still being written. `--replace` never takes one.

## Turns

A late piece of a killed load must not undo its repeat. Each file had a counter in its record, and a pipe took the clock under a hash of its first key. So Monday's late piece could undo Tuesday's file, and a refused pipe sent its piece under a new key and [miscounted](bugs/racing-pipes-miscount.md).
Now a table has one counter. A refused command that is alive draws again and resends under the same key.

If every load raised the counter, loads of different files, and a folder's follower at 20 batches a second, would refuse each other's pieces without need. So only commands that replace or delete rows raise it. The others read it, which still lets a later deletion fence them.
Two that raise it wait for a random time of about one piece, doubled with each refusal.

## After a rescue

0.8.0 went on unasked if scans found no damage. They compared [only keys](bugs/lost-correction-is-already-there.md), missed [updated rows](bugs/rescue-loses-a-record.md), and every load with a new file paid two of them for ever. Now the table is closed until the operator says what it holds.

| Option | Outcome |
|---|---|
| Forgetting the records | The next nightly job doubles everything |
| Opening the table with the first adopted file, as for tables from before 0.7.0 | The files that were not named are then new. So `source open` is a command of its own |
| Keeping each surviving record closed after that | A table with 1,000 files stops 1,000 times, or the operator adopts them unseen |
| Letting `--resend` find a lost id | My first version. But `load --resend FOLDER` also has files that were never loaded, and one of those would take the id of a client's body with an equal first row, and then not store its own. Only `source adopt` searches now, as it says that the file was loaded, and it counts the rows |

`adopt` seeks the first 512 rows of a single file and ever fewer after them, or at least the first 16 of each of many. It leaves out a file of which it finds no row, or mostly other ones.
