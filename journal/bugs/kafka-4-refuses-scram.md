# Kafka 4 refuses the follower's SCRAM login

**Status:** Open.

**Found by:** the reviewer of what the code assumes of other programs.

**How it showed:** A mock broker that compares the nonce exactly answered "invalid credentials".

**Cause:** Debian 12's librdkafka 2.0.2 repeats the client's nonce. 2.6.1 mends that.

**Fix:** Not tried. conda-forge has a newer one, with its own OpenSSL beside that of libpq in one program.

**Test:** `test_the_library_can_log_in_to_kafka_4_with_scram`, expected to fail. It checks only the version.
