# Builds alone (cmake -S bench/load -B DIR) or as part of the project.
cmake_minimum_required(VERSION 3.25)
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  if(NOT CMAKE_CXX_COMPILER)
    set(CMAKE_CXX_COMPILER clang++-19)
  endif()
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type")
  project(tallybench CXX)
endif()

find_package(Threads REQUIRED)
# Static libraries, so that the program can be copied to a machine with nothing installed.
find_library(TALLYBENCH_SSL libssl.a REQUIRED)
find_library(TALLYBENCH_CRYPTO libcrypto.a REQUIRED)

file(GLOB tallybench_sources CONFIGURE_DEPENDS *.cc)
add_executable(tallybench ${tallybench_sources})
set_target_properties(tallybench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
target_compile_features(tallybench PRIVATE cxx_std_23)
target_compile_definitions(tallybench PRIVATE FMT_HEADER_ONLY)
target_compile_options(tallybench PRIVATE -Wall -Wextra -Wno-missing-field-initializers)
target_link_options(tallybench PRIVATE -static-libstdc++ -static-libgcc)
target_link_libraries(tallybench PRIVATE ${TALLYBENCH_SSL} ${TALLYBENCH_CRYPTO} Threads::Threads ${CMAKE_DL_LIBS})
