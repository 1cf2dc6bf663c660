th_module(raft DEPS th_base)
