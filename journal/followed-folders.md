# The follower of a folder decides only when, and in which order

**The problem.** Up to 305858cc the follower kept the last 2 MiB of each log, inodes and birth times, so that the planner could guess which new file was which old one. It also listed the folder a second time to catch a copy and truncation, and watched Delta logs.

**The rule.** A name is one file, and the loader's planner alone says which of its rows are new. `folder_plan.h` has what is left: which files are due, their order, and who waits for whom. A Delta table is [mirrored](delta-mirrors.md).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| `a.csv` beside `a.csv.gz` | Both are read, one batch after the other | To prefer the plain one skips, in silence, a packed file that has other rows |
| Two files with one time | Their names decide | Birth times did so before. Packing keeps a file's time and gives it a new birth, so a packed log would follow its successor |
| A link that moves on from a file in another folder | The feed's note keeps that file's path until it is loaded and quiet | To forget it loses the rows written just before a rotation. To follow its whole folder loads files that nobody named |
| A file that vanishes while it is read, as each packed log does | The folder is scanned again | A new session read all files once more |
| A late file | `late_file.cc` stays: it refuses, and chooses nothing | Without it, a renamed log with keys would put old values over new ones |
| An [early copy](bugs/copy-of-a-log-undoes-its-last-rows.md) of a log with keys | It is refused by its text, whatever its time | To refuse each file with another's first row, as without keys, stops daily lists. A stop at the truncation comes after the copy. Birth times are missing on file servers |

**What is lost.** A log without keys that is rotated under one name stops the follower at its first rotation. A log in another folder that a link named only while the follower was down is never seen.

**Tried by a second reader,** a model, with a few rows each. With a key, `copytruncate` left the right rows under a running and a stopped follower, in CSV and NDJSON, and with the copy packed afterwards. Without a key it stopped, and doubled no row.
A copy that came after the log's next rows stopped it, and so did a late file that shared a key, until `touch`. After `--end`, a new start doubled no row. A late file does replace the rows of a newer one that has left the folder.
