# build/sdk is the SDK as `tallyhost build` finds it, beside bin/. Of Boost it holds PFR alone, since the system's
# include folder would bring the host's C library into guests.
set(staged ${CMAKE_BINARY_DIR}/sdk)
find_path(TH_BOOST_INCLUDE boost/pfr/core.hpp REQUIRED)
file(COPY ${TH_BOOST_INCLUDE}/boost/pfr DESTINATION ${staged}/include/boost)
foreach(part IN ITEMS include/tallyhost flags.txt template)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${part} ${staged}/${part} SYMBOLIC)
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
  add_custom_command(
    OUTPUT ${wasm}
    COMMAND ${TH_GUEST_COMPILER} @${sdk}/flags.txt -Wextra -Werror -I${sdk}/include ${source} -o ${wasm} -MMD -MF ${wasm}.d
    DEPENDS ${source} ${PROJECT_SOURCE_DIR}/sdk/flags.txt
    DEPFILE ${wasm}.d
    COMMENT "Building the service ${name}"
    VERBATIM)
  add_custom_target(${name}_wasm DEPENDS ${wasm})
  add_dependencies(services ${name}_wasm)
endfunction()

add_subdirectory(test)
