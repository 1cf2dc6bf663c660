find_package(hwy REQUIRED)
th_module(partial DEPS th_base absl::hash hwy::hwy)
th_fuzzer(partial th_partial)

add_executable(top_k_bench EXCLUDE_FROM_ALL top_k_bench.cc)
target_link_libraries(top_k_bench PRIVATE th_partial absl::strings)

add_executable(contest_bench EXCLUDE_FROM_ALL contest_bench.cc)
target_link_libraries(contest_bench PRIVATE th_partial)
