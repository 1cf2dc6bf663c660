# `status` gave a first time that could not be restored

**Status:** Fixed

**Found by:** a model that tested 305858cc as an operator.

**How it showed:** After an archive had lost files, `status --json` and the console still gave its old first time. A restore to that time failed.

**Cause:** The report took the first span of the head, also if that was marked as having lost a file. And the audit marked only the span in which it happened to find the loss, though spans share blocks,
and a lost folder costs them all. Its pass reads four files a second, so it could take hours to reach the others.

**Fix:** After any loss the writer lists the files of each span in order, and marks each as lost until one is whole. The report gives that one's first time, or none until the new base is whole.
A refusal of `restore --to` lists only whole spans, and `status` prints the first time too.

**Test:** `test_the_first_time_in_the_status_can_be_restored_after_a_loss`, `Audit.*`.

**Cost:** After a loss, one listing for each folder of the spans up to the first whole one. A span that has lost only a late segment is left out too, though its earlier times can be restored.
Damage inside a file that is still there shows only once the pass has read it.
