# A Delta table is mirrored whole

**The problem.** A Delta table moves rows between files, and `load` knew only files. Release 0.8.0 loaded any file that the log called live, and then searched the log backwards to prove that a new file had no row of a loaded one:
223 lines in `delta_rewrites.cc`, whose last commit is 305858cc. Each fix made the next bug. [Noticing a vacuumed rewrite](bugs/vacuumed-rewrite-is-missed.md) [stopped the daily load after a compaction](bugs/compaction-stops-the-daily-load.md).
A writer that expires a day and one that deletes it and appends it again leave the same commits, so no search could end both. Deleted rows were never deleted here.

**The rule.** `load` takes only the root, and the table equals the latest version. It appends when that is certain to be enough, and otherwise copies into a stage and swaps. `plan_delta` decides, from facts alone.

| Option | Why, or why not |
|---|---|
| Delete the rows of each removed file | Only rows without a key can be found by their file, at a scan each, and calls would see half of an update |
| Append while all loaded files are live, or else copy | Needs no history, and is kept. Alone, it copies the whole table after each compaction |
| Append what the commits since the loaded version have appended, and pass over `dataChange=false` | Kept, and tried first. It reads only new commits, and lists no records. It needs the appended files, which a vacuum leaves for a week by default |
| Keep a record for each file that a compaction makes, as if it were loaded | One rule in place of two, but many records cannot change in one step |

**Two rules can double rows.** Say that a load of the appended files `a` and `b` is still running when a second one finds the commits cleaned, and loads `c`, their compaction. So the position is saved before any row as well as after,
and says which rule is under way. A load joins an unfinished one only if it sends at least the same files. Any other copies.

**What stops it.** A copy erases rows, and the mirror may be their last place. So the position has the Delta table's id and a hash of the loaded commit. The hash finds a folder that was put back from a backup and has since grown past the loaded version.
A `RESTORE` or such a fork goes unseen if the log has been cleaned since, and is then copied like any other change.

**Single files are refused, also with `--live-files`.** The first idea was to let that flag through. But it says that a file's rows are live, which is true of a compaction too, and a job that names files would have doubled them in silence.
With that, partition values come from the log and not from paths, which also admits tables with random prefixes.

**Not done.** Deletion vectors and mapped columns are refused, as before. The tests use delta-rs 1.5, and logs written by hand for forms that only Spark writes. No Spark has been tried.
