th_module(sandbox DEPS th_base)
