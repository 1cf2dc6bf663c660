th_module(query DEPS th_ingest th_sandbox pg_query re2 utf8proc TEST_DEPS th_shard)
th_fuzzer(query th_shard)
