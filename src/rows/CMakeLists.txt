th_module(rows DEPS th_env TEST_DEPS th_fake)
