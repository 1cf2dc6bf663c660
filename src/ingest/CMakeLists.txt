find_package(simdjson REQUIRED)
th_module(ingest DEPS th_cluster simdjson::simdjson csv absl::strings absl::time TEST_DEPS th_fake)
