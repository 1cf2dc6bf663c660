#include "sandbox/time_zones.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(TimeZones, FindsOnlyNamesOfTheDatabase) {
  EXPECT_TRUE(find_system_zone("America/Port-au-Prince"));
  for (const char* name : {"Mars/Olympus", "Europe/../UTC", "/etc/localtime", "localtime", "Europe/", ""}) {
    EXPECT_FALSE(find_system_zone(name)) << name;
  }
}

}  // namespace
}  // namespace th
