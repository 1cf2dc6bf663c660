find_package(spdlog REQUIRED)
th_module(os DEPS th_node OpenSSL::SSL rocksdb spdlog::spdlog)
th_fuzzer(request_parser th_os)

add_executable(os_bench EXCLUDE_FROM_ALL os_bench.cc)
target_link_libraries(os_bench PRIVATE th_os benchmark GTest::gtest)
add_executable(asio_bench EXCLUDE_FROM_ALL asio_bench.cc)
target_link_libraries(asio_bench PRIVATE benchmark)
