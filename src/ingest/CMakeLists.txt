th_module(ingest DEPS th_cluster TEST_DEPS th_fake)
