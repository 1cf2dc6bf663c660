find_package(spdlog REQUIRED)
th_module(os DEPS th_node OpenSSL::SSL rocksdb spdlog::spdlog)
th_fuzzer(request_parser th_os)
