# Reads whose clients had gone took every place

**Status:** Fixed.

**Found by:** a reviewer of [the line for reads](row-reads-wait-by-luck.md), which caused it.

**How it showed:** A hundred readers that hung up after a second and asked again got 23 answers in 10 s, against 187 before the line.

**Cause:** The line kept a read whether or not its connection was open. Once it was longer than the clients' patience, each place went to a read that nobody awaited.

**Fix:** Such a read is dropped at its turn, which goes to the newest read. The next oldest would likely lose its client halfway. No read waits for more turns than before.

**Test:** `RowReads.TheTurnOfOneWhoseClientHasGoneGoesToTheNewest` failed on all eight seeds without the fix.
In three cases on real nodes of a busy machine, 27, 53 and 227 answers became 202, 118 and 714. Before the line, at another hour, they had been 187, 287 and 1,797.

**Cost:** None known. Only `GET .../rows` tells the line that its client has gone.
