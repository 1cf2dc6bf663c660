find_package(hwy REQUIRED)
th_module(rows DEPS th_env th_partial hwy::hwy zstd absl::flat_hash_set TEST_DEPS th_fake)
th_fuzzer(key_page th_rows)
th_fuzzer(block th_rows)

add_executable(merge_policy_bench EXCLUDE_FROM_ALL version/merge_policy_bench.cc)
target_link_libraries(merge_policy_bench PRIVATE th_rows th_fake)
