# Only rows make a log new

This was the rule of 0.8.0. It has yielded to [a simpler one](a-name-is-one-file.md).

Logs may open with the same rows, and a quiet day's log has no others. A file that begins with all rows of a source is then that source, grown or copied, or another log. Three fixes chose by inodes and times, and each
lost or doubled rows elsewhere: `sed -i.bak` leaves what a rotation leaves, and `touch` beside a longer copy what a truncation does.

**The rule.** Rows may prove that a file is new. Rows with an inode or a time may prove that it is a loaded one. Anything else that speaks for another log only raises a doubt, and a doubt stops the load before it stores a row.
Two things raise one: the source's file has left its name, or the rows in common are known to open another log too. For the second, a record has hashes of its first 16 beginnings.

Files are planned oldest first, and a log after all that its predecessor may have become. So one command with all files decides like several commands with one each, which is how a follower sees them.
One command knows more in one case: if a later file shows that the rows by which an earlier one passed for a copy are an opening, it plans again.

| Not chosen | Why |
|---|---|
| Ask whenever a file is replaced, or grows after a copy | It stops rsync, every backup, and each copy and truncation that a load sees half done |
| Trust equal rows above some number | A monthly file of standing orders repeats thousands |
| Answer with `--if-alike=other` | It holds for all files of the job, and would store the rotated ones again. `--new-log` and `--same-log` name one file and count only in a doubt, so a repeat of the command is harmless |
| Take the oldest candidate for the log that was rotated | In the seeded test that log had been removed, and a quiet one lost its rows in its place |

**Evidence.** `tests/loading/test_drawn_logs.py` draws 50 steps of growth, rotation, packing, copying, touching, mirroring, removal and loads, and answers each question truly. It found five faults in drafts of the rule. 80 seeds pass
with openings of no, one and two rows. Its sales are all different, and its first log has one, so it does not draw [what is left](bugs/new-log-passes-for-a-grown-one.md). With only two kinds of sale, so that logs repeat each other whole, 4 seeds of 24 still end with wrong rows.

**Cost.** Up to 65 bytes in a record. A job whose logs open alike stops after a quiet log, and after one that was copied or packed with more rows than the opening ones that were loaded. Other logs stop it only if a copy of the live log is packed, and that log is then replaced or moved and goes on.
With more than 16 logs of one first row, a load or a follower lists all records for each new file.
