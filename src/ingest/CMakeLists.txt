find_package(simdjson REQUIRED)
th_module(ingest DEPS th_cluster simdjson::simdjson absl::flat_hash_set absl::strings absl::time TEST_DEPS th_fake)
th_fuzzer(read_rows th_ingest)

add_executable(read_rows_bench EXCLUDE_FROM_ALL formats/read_rows_bench.cc)
target_link_libraries(read_rows_bench PRIVATE th_ingest benchmark)
