th_module(partial DEPS th_base)
