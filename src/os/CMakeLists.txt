find_package(spdlog REQUIRED)
th_module(os DEPS th_node OpenSSL::SSL rocksdb spdlog::spdlog)
