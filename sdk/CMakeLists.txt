# build/sdk is the SDK as `tallyhost build` finds it, beside bin/. Of Boost it holds PFR alone, since the system's
# include folder would bring the host's C library into guests.
set(staged ${CMAKE_BINARY_DIR}/sdk)
find_path(TH_BOOST_INCLUDE boost/pfr/core.hpp REQUIRED)
file(COPY ${TH_BOOST_INCLUDE}/boost/pfr DESTINATION ${staged}/include/boost)
foreach(part IN ITEMS include/tallyhost flags.txt template)
  # Only once, since tests may be reading through it while CMake runs again.
  if(NOT IS_SYMLINK ${staged}/${part})
    file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${part} ${staged}/${part} SYMBOLIC)
  endif()
endforeach()

find_program(TH_GUEST_COMPILER clang++-19 REQUIRED)
add_custom_target(services ALL)

# Builds one source file into build/services/<name>.wasm, as the target <name>_wasm. A third argument names another
# folder.
function(th_service name source)
  set(sdk ${CMAKE_BINARY_DIR}/sdk)
  set(wasm ${CMAKE_BINARY_DIR}/services/${name}.wasm)
  if(ARGC GREATER 2)
    set(wasm ${ARGV2}/${name}.wasm)
  endif()
  cmake_path(ABSOLUTE_PATH source)
  # Two steps and a relative target, so that ccache serves every checkout.
  cmake_path(RELATIVE_PATH wasm BASE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} OUTPUT_VARIABLE target)
  set(guest_compiler ${TH_GUEST_COMPILER} @${sdk}/flags.txt -Qunused-arguments)
  add_custom_command(
    OUTPUT ${wasm}
    COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${guest_compiler} -Wextra -Werror -I${sdk}/include -c ${source} -o ${wasm}.o
            -MMD -MF ${wasm}.d -MT ${target}
    COMMAND ${guest_compiler} ${wasm}.o -o ${wasm}
    DEPENDS ${source} ${PROJECT_SOURCE_DIR}/sdk/flags.txt
    DEPFILE ${wasm}.d
    COMMENT "Building the service ${name}"
    VERBATIM)
  add_custom_target(${name}_wasm DEPENDS ${wasm})
  add_dependencies(services ${name}_wasm)
endfunction()

add_subdirectory(test)
