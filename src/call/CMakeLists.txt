th_module(call DEPS th_pgwire th_shard TEST_DEPS th_fake)
