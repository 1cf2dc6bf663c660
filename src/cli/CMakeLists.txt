th_module(cli DEPS th_fake th_os th_node pg_query z zstd)
th_fuzzer(where th_cli)

add_executable(tallyhost main.cc)
target_link_libraries(tallyhost PRIVATE th_cli)
target_compile_definitions(tallyhost PRIVATE TH_VERSION="${PROJECT_VERSION}")
add_dependencies(tallyhost tallyhost-compile tallyhost-parquet)
# Sanitizers bring their own allocator.
if(NOT TH_SANITIZE)
  target_sources(tallyhost PRIVATE allocator_main.cc)
  target_link_libraries(tallyhost PRIVATE jemalloc)
endif()
