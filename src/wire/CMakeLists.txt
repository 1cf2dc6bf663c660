th_module(wire DEPS th_env TEST_DEPS th_fake)
