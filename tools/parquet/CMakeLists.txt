# Arrow brings its own Abseil, OpenSSL and C++ library, so it gets a program to itself.
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/include)
foreach(name IN ITEMS arrow parquet)
  file(CREATE_LINK ${TH_CONDA_PREFIX}/include/${name} ${CMAKE_CURRENT_BINARY_DIR}/include/${name} SYMBOLIC)
endforeach()

add_executable(tallyhost-parquet main.cc jobs.cc nested.cc pandas_index.cc spelling.cc writing.cc)
target_include_directories(tallyhost-parquet SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_link_libraries(tallyhost-parquet PRIVATE ${TH_CONDA_PREFIX}/lib/libparquet.so ${TH_CONDA_PREFIX}/lib/libarrow.so)
target_compile_options(tallyhost-parquet PRIVATE -fno-sanitize=all)
target_link_options(tallyhost-parquet PRIVATE -fno-sanitize=all -Wl,--allow-shlib-undefined)
