th_module(os DEPS th_env OpenSSL::SSL rocksdb)
