th_module(api DEPS th_archive th_call th_ingest TEST_DEPS th_fake)

# The console and the description of the interface are compiled in.
set(embedded "")
foreach(path IN ITEMS console/index.html console/console.css console/console.js ${PROJECT_SOURCE_DIR}/docs/openapi.json)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  get_filename_component(name ${path} NAME)
  file(READ ${path} text)
  string(APPEND embedded "if (name == \"${name}\") return R\"embedded(${text})embedded\";\n")
endforeach()
file(CONFIGURE OUTPUT assets.cc @ONLY CONTENT
     "#include \"api/assets.h\"\nstd::string_view th::asset(std::string_view name) {\n@embedded@return {};\n}\n")
target_sources(th_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cc)
