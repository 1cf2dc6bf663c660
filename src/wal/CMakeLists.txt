th_module(wal DEPS th_env TEST_DEPS th_fake)
