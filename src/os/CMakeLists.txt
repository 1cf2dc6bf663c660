find_package(CURL REQUIRED)
find_package(pugixml REQUIRED)
find_package(spdlog REQUIRED)
th_module(os DEPS th_node CURL::libcurl OpenSSL::SSL pugixml::pugixml rocksdb spdlog::spdlog)
target_compile_definitions(os_test PRIVATE TH_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
th_fuzzer(request_parser th_os)

add_executable(os_bench EXCLUDE_FROM_ALL os_bench.cc)
target_link_libraries(os_bench PRIVATE th_os benchmark GTest::gtest)

add_executable(fill_results EXCLUDE_FROM_ALL fill_results_main.cc)
target_link_libraries(fill_results PRIVATE th_os)
