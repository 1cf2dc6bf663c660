th_module(archive DEPS th_deploy th_partition th_results th_ingest TEST_DEPS th_fake)
th_fuzzer(archive th_archive th_fake)
