th_module(sandbox DEPS th_base ${CMAKE_DL_LIBS} TEST_DEPS unruly_guest)

set(unruly ${CMAKE_CURRENT_BINARY_DIR}/unruly)
add_custom_command(
  OUTPUT ${unruly}.wasm
  COMMAND clang-19 --target=wasm32 -O2 -msimd128 -mbulk-memory -nostdlib -Wl,--no-entry,--stack-first
          ${CMAKE_CURRENT_SOURCE_DIR}/testdata/unruly.c -o ${unruly}.wasm
  DEPENDS testdata/unruly.c VERBATIM)
th_compile_native(${unruly}.wasm ${unruly}.so)
add_custom_target(unruly_files DEPENDS ${unruly}.so)

# Link this to use testdata/unruly.h.
add_library(unruly_guest INTERFACE)
add_dependencies(unruly_guest unruly_files)
target_compile_definitions(unruly_guest INTERFACE TH_UNRULY_WASM="${unruly}.wasm" TH_UNRULY_NATIVE="${unruly}.so")

th_fuzzer(guest_messages th_sandbox)
add_executable(invocation_bench EXCLUDE_FROM_ALL invocation_bench.cc)
target_link_libraries(invocation_bench PRIVATE th_sandbox unruly_guest benchmark)
