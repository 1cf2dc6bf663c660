find_path(TH_SIMDE_PARENT simde/wasm/simd128.h REQUIRED)

# Only wabt's headers: the rest of the conda environment would shadow the system's libraries.
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/include)
file(CREATE_LINK ${TH_CONDA_PREFIX}/include/wabt ${CMAKE_CURRENT_BINARY_DIR}/include/wabt SYMBOLIC)

set(embedded "")
foreach(path IN ITEMS runtime/wasm-rt.h runtime/glue.c runtime/memory.c runtime/switch.s runtime/simd_fixes.h
                      runtime/barrier.h runtime/turn.h runtime/lockstep.h runtime/turn_imports.h runtime/loops.h
                      ${PROJECT_SOURCE_DIR}/src/sandbox/native_abi.h ${PROJECT_SOURCE_DIR}/src/sandbox/native_turns.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  get_filename_component(name ${path} NAME)
  file(READ ${path} text)
  string(APPEND embedded "{\"${name}\", R\"embedded(${text})embedded\"},\n")
endforeach()
file(CONFIGURE OUTPUT sources.cc @ONLY
     CONTENT "#include \"sources.h\"\nth::Sources th::runtime_sources() { return {\n@embedded@}; }\n")

add_executable(tallyhost-compile main.cc clang.cc split.cc module_rules.cc translate.cc barred_code.cc
                                 call_graph.cc turn_loops.cc one_nan.cc row_trace.cc traced_value.cc
                                 ${CMAKE_CURRENT_BINARY_DIR}/sources.cc)
target_include_directories(tallyhost-compile PRIVATE . ${PROJECT_SOURCE_DIR}/src)
target_include_directories(tallyhost-compile SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_compile_definitions(tallyhost-compile PRIVATE TH_SIMDE_FOLDER="${TH_SIMDE_PARENT}/simde")
target_link_libraries(tallyhost-compile PRIVATE ${TH_CONDA_PREFIX}/lib/libwabt.a fmt::fmt OpenSSL::Crypto)
# A sanitizer's shadow memory would not fit the address-space limit that the tool runs under.
target_compile_options(tallyhost-compile PRIVATE -fno-sanitize=all)
target_link_options(tallyhost-compile PRIVATE -fno-sanitize=all)

add_executable(compile_test compile_test.cc instructions_test.cc turns_test.cc row_trace_test.cc)
set_target_properties(compile_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
target_include_directories(compile_test SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_compile_definitions(compile_test PRIVATE TH_COMPILE_TOOL="$<TARGET_FILE:tallyhost-compile>")
target_link_libraries(compile_test PRIVATE ${TH_CONDA_PREFIX}/lib/libwabt.a th_os th_sandbox unruly_guest GTest::gmock
                                           GTest::gtest_main)
add_test(NAME compile COMMAND compile_test)

add_executable(turns_bench EXCLUDE_FROM_ALL turns_bench.cc)
target_include_directories(turns_bench SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_compile_definitions(turns_bench PRIVATE TH_COMPILE_TOOL="$<TARGET_FILE:tallyhost-compile>")
target_link_libraries(turns_bench PRIVATE ${TH_CONDA_PREFIX}/lib/libwabt.a th_os th_sandbox benchmark)
add_dependencies(turns_bench tallyhost-compile)
