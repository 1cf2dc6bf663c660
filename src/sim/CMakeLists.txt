th_module(sim SHARDS 9 DEPS th_node th_fake)

add_executable(tallysim main.cc)
target_link_libraries(tallysim PRIVATE th_sim)

# The guests lie in bin/sim/, so that tallysim and that folder are all that another machine needs.
set(folder ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/sim)
file(MAKE_DIRECTORY ${folder})
foreach(name IN ITEMS audit audit_wide)
  th_service(${name} guest/${name}.cpp ${folder})
  th_compile_native(${folder}/${name}.wasm ${folder}/${name}.so ${name}_wasm)
  list(APPEND guests ${folder}/${name}.so)
endforeach()
add_custom_target(sim_guests DEPENDS ${guests})
add_dependencies(tallysim sim_guests)
add_dependencies(sim_test sim_guests)

if(TH_SANITIZE)
  add_test(NAME sim_seeds COMMAND tallysim --seeds 1..60 --jobs ${TH_TEST_JOBS})
else()
  add_test(NAME sim_seeds COMMAND tallysim --seeds 1..2000 --jobs ${TH_TEST_JOBS} --require-probes)
endif()
set_tests_properties(sim_seeds PROPERTIES PROCESSORS ${TH_TEST_JOBS} TIMEOUT 3600)
