add_subdirectory(compile)
add_subdirectory(parquet)
add_subdirectory(faultrun)
