th_module(cluster DEPS th_catalog th_partition th_results TEST_DEPS th_fake)
