# tallyhost-next stands for the next release in tests: this tree with upgrades/next_level.patch. Only the patched files
# are compiled again, and the linker takes them in place of those in the libraries. So the patch must touch no header.
set(patch ${CMAKE_CURRENT_SOURCE_DIR}/upgrades/next_level.patch)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${patch})
file(STRINGS ${patch} paths REGEX "^\\+\\+\\+ b/")
list(TRANSFORM paths REPLACE "^\\+\\+\\+ b/" "")
list(TRANSFORM paths PREPEND ${PROJECT_SOURCE_DIR}/ OUTPUT_VARIABLE originals)
list(TRANSFORM paths PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE patched)
add_custom_command(
  OUTPUT ${patched}
  COMMAND cp --parents ${paths} ${CMAKE_CURRENT_BINARY_DIR}
  COMMAND patch --quiet --force --no-backup-if-mismatch -p1 -d ${CMAKE_CURRENT_BINARY_DIR} -i ${patch}
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  DEPENDS ${patch} ${originals}
  VERBATIM)

add_executable(tallyhost-next EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/src/cli/main.cc ${patched})
set_target_properties(tallyhost-next PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_compile_definitions(tallyhost-next PRIVATE TH_VERSION="${PROJECT_VERSION}")
target_link_libraries(tallyhost-next PRIVATE th_cli)
add_dependencies(tallyhost-next tallyhost)
if(NOT TH_SANITIZE)
  target_sources(tallyhost-next PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/allocator_main.cc)
  target_link_libraries(tallyhost-next PRIVATE jemalloc)
endif()
