# A follower skipped the first messages of a topic that was made again

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** A topic of 100 messages was made again with 150. A stopped and a running follower both stored the last 50, and went on.

**Cause:** A topic was known only by its cluster's id and by an end that was not before the position.

**Fix:** `History` keeps a hash of the last message of each lane, and reads it again before each batch, at each start, and for idle lanes every 5 s. That also shows a log that was cut back, which a topic's id would not; librdkafka 2.0 gives no such id. The witnesses are saved from level 2 on.

**Test:** `test_another_log_at_the_same_offsets_stops_it`, and against false alarms `test_it_goes_on_when_the_last_read_message_has_gone`.

**Cost:** One more fetch before each batch (one short run on the mock, at 5,000 changes/s, had a median delay of 38 ms), one more connection to each broker, and eight bytes a lane in the note.

If compaction has dropped the witness, only the time of the lane's oldest message tells. So a compacted topic still passes if it is made again with the old times and lacks the witness's offset in every lane.
