th_module(shard DEPS th_deploy th_partial TEST_DEPS th_fake)

set(guest ${CMAKE_CURRENT_BINARY_DIR}/additive)
th_service(additive testdata/additive.cpp ${CMAKE_CURRENT_BINARY_DIR})
th_compile_native(${guest}.wasm ${guest}.so additive_wasm)
target_sources(shard_test PRIVATE ${guest}.so)
target_compile_definitions(shard_test PRIVATE TH_ADDITIVE_NATIVE="${guest}.so")
