th_module(api DEPS th_call th_ingest TEST_DEPS th_fake)
