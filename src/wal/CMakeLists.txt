th_module(wal DEPS th_env TEST_DEPS th_fake)
th_fuzzer(wal th_wal th_fake)
