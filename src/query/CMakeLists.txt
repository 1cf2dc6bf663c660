find_package(hwy REQUIRED)
th_module(query DEPS hwy::hwy th_ingest th_sandbox pg_query re2 utf8proc TEST_DEPS th_shard)
th_fuzzer(query th_shard)
