th_module(base DEPS fmt::fmt OpenSSL::Crypto xxhash prometheus-cpp-core absl::flat_hash_map absl::flat_hash_set absl::strings absl::time
                    Threads::Threads)
set_source_files_properties(level.cc PROPERTIES COMPILE_DEFINITIONS TH_VERSION="${PROJECT_VERSION}")
target_include_directories(th_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/sdk/include)
