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
  # To record where each block was allocated takes a tenth of the time. Replay a failed seed to see that.
  set_tests_properties(sim_seeds PROPERTIES ENVIRONMENT ASAN_OPTIONS=malloc_context_size=2)
else()
  add_test(NAME sim_seeds COMMAND tallysim --seeds 1..2000 --jobs ${TH_TEST_JOBS} --require-probes)
endif()
set_tests_properties(sim_seeds PROPERTIES PROCESSORS ${TH_TEST_JOBS} TIMEOUT 3600)
