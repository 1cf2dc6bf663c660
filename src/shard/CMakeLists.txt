th_module(shard DEPS th_deploy th_partial TEST_DEPS th_fake)
