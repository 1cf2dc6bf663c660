th_module(replica DEPS th_raft th_wal th_wire TEST_DEPS th_fake)

add_executable(replica_bench replica_bench.cc)
target_link_libraries(replica_bench PRIVATE th_replica th_fake)
