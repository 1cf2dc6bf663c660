th_module(call DEPS th_shard TEST_DEPS th_fake)
