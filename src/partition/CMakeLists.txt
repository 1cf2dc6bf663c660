th_module(partition DEPS th_replica th_rows TEST_DEPS th_fake)
th_fuzzer(commands th_partition th_fake)

add_executable(store_bench EXCLUDE_FROM_ALL store_bench.cc ../os/posix_files.cc)
target_link_libraries(store_bench PRIVATE th_partition th_fake)
