th_module(query DEPS th_ingest th_sandbox pg_query TEST_DEPS th_shard)
th_fuzzer(query th_shard)
