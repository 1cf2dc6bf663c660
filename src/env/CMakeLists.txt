th_module(env DEPS th_base)
