find_package(hwy REQUIRED)
th_module(rows DEPS th_env th_partial hwy::hwy zstd absl::flat_hash_set TEST_DEPS th_fake)
th_fuzzer(key_page th_rows)
th_fuzzer(block th_rows)
