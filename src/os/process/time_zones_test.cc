#include "sandbox/time_zones.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(TimeZones, FindsOnlyNamesOfTheDatabase) {
  for (const char* name : {"America/Port-au-Prince", "Singapore", "CET", "GMT"}) {
    EXPECT_TRUE(find_system_zone(name)) << name;
  }
  for (const char* name : {"Mars/Olympus", "Europe/../UTC", "/etc/localtime", "localtime", "posixrules", "Factory",
                           "Europe", "Europe/", ""}) {
    EXPECT_FALSE(find_system_zone(name)) << name;
  }
}

}  // namespace
}  // namespace th
