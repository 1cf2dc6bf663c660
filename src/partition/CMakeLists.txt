th_module(partition DEPS th_replica th_rows TEST_DEPS th_fake)
