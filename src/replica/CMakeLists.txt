th_module(replica DEPS th_raft th_wal th_wire TEST_DEPS th_fake)
