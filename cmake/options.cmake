# Finds errors of memory, undefined behaviour or races. It is off because the programs run slower, by how much was not
# measured. ./dev test turns it on in builds of its own. journal/table-copies.md has a bug that it found.
set(TH_SANITIZE "" CACHE STRING "Sanitizers to build with: address,undefined or thread")
set(TH_TEST_JOBS 8 CACHE STRING "How many processes a sweep of seeds runs at once")
# Shows that the checkers catch each of the bugs in src/base/planted.h. It is off because they lose data and give wrong
# answers. Turn it on, through tools/check-planted, after changing a checker or the simulator: journal/simulation.md.
option(TH_PLANTED "Compile in the faults that prove the checkers work. Never ship this build." OFF)

set(cache_home "$ENV{XDG_CACHE_HOME}")
if(NOT cache_home)
  set(cache_home "$ENV{HOME}/.cache")
endif()
set(TH_CONDA_PREFIX "${cache_home}/tallyhost/env" CACHE PATH "The conda environment that ./dev makes")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -DNDEBUG")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-missing-designated-field-initializers
                    -Werror=unused-result -Werror=return-type -fno-omit-frame-pointer)
add_compile_options(-U__DEPRECATED)  # libstdc++ 12 warns of its own stable_sort.
add_link_options(-fuse-ld=lld-19 -Wl,--as-needed)
if(TH_SANITIZE)
  add_compile_options(-fsanitize=${TH_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TH_SANITIZE})
endif()
if(TH_PLANTED)
  add_compile_definitions(TH_PLANTED)
endif()
