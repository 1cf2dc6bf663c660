cmake_minimum_required(VERSION 3.25)
include(cmake/toolchain.cmake)
project(tallyhost VERSION 0.10.0 LANGUAGES C CXX)
include(cmake/options.cmake)
include(cmake/modules.cmake)
include(cmake/native.cmake)

# One tier a line, lowest first. A module includes only modules of lower tiers.
set(TH_TIERS
    "base"
    "env partial"
    "wire fake"
    "raft wal rows sandbox"
    "replica"
    "catalog partition results"
    "cluster"
    "ingest deploy"
    "query"
    "shard archive pgwire"
    "call"
    "api"
    "node"
    "os sim"
    "cli")

string(REPLACE " " ";" modules "${TH_TIERS}")
list(TRANSFORM modules PREPEND src/)
foreach(folder IN ITEMS sdk ${modules} tools examples tests bench/load)
  file(GLOB listed CONFIGURE_DEPENDS ${folder}/CMakeLists.txt)
  if(listed)
    add_subdirectory(${folder})
  endif()
endforeach()

# What `./dev build` leaves.
add_custom_target(product)
add_dependencies(product tallyhost services)
