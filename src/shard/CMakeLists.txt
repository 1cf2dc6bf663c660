th_module(shard DEPS th_deploy th_partial th_query TEST_DEPS th_fake)

set(guest ${CMAKE_CURRENT_BINARY_DIR}/sales)
th_service(sales testdata/sales.cpp ${CMAKE_CURRENT_BINARY_DIR})
th_compile_native(${guest}.wasm ${guest}.so sales_wasm)
target_sources(shard_test PRIVATE ${guest}.so)
target_compile_definitions(shard_test PRIVATE TH_SALES_NATIVE="${guest}.so")

th_fuzzer(series th_shard)
th_fuzzer(top th_shard)

add_executable(top_bench EXCLUDE_FROM_ALL sums/top_bench.cc)
target_link_libraries(top_bench PRIVATE th_shard)
