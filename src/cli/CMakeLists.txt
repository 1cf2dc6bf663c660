th_module(cli DEPS th_fake th_os th_node z zstd)
th_fuzzer(delta_log th_cli)
th_fuzzer(follow th_cli)
th_fuzzer(where th_cli)

# Only this program links the two clients, so no node loads them.
add_executable(tallyhost-follow follow/main.cc)
target_link_libraries(tallyhost-follow PRIVATE th_cli pq rdkafka)

add_executable(tallyhost main.cc)
target_link_libraries(tallyhost PRIVATE th_cli)
add_dependencies(tallyhost tallyhost-compile tallyhost-follow tallyhost-parquet)
# Sanitizers bring their own allocator.
if(NOT TH_SANITIZE)
  target_sources(tallyhost PRIVATE allocator_main.cc)
  target_link_libraries(tallyhost PRIVATE jemalloc)
endif()
