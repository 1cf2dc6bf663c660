th_module(results DEPS th_replica TEST_DEPS th_fake)
