th_module(catalog DEPS th_replica th_rows TEST_DEPS th_fake)
