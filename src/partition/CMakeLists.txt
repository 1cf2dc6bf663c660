th_module(partition DEPS th_replica th_rows TEST_DEPS th_fake)
th_fuzzer(commands th_partition th_fake)

foreach(bench store_bench edge_bench find_bench)
  add_executable(${bench} EXCLUDE_FROM_ALL ${bench}.cc ../os/disk/posix_files.cc)
  target_link_libraries(${bench} PRIVATE th_partition th_fake)
endforeach()
add_executable(long_list_bench EXCLUDE_FROM_ALL long_list_bench.cc)
target_link_libraries(long_list_bench PRIVATE th_partition th_fake)
