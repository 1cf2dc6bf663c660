th_module(pgwire DEPS th_query TEST_DEPS th_shard)
th_fuzzer(pgwire th_pgwire th_shard)
