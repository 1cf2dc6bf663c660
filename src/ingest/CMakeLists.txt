find_package(simdjson REQUIRED)
th_module(ingest DEPS th_cluster simdjson::simdjson absl::flat_hash_set absl::strings absl::time TEST_DEPS th_fake)
