#include "api/endpoints.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "api/assets.h"
#include "api/json.h"

namespace th {
namespace {

constexpr std::array kNeeds{"nothing", "formation_token", "any_token", "admin", "call", "write", "read", "deploy"};

TEST(OpenApi, DescribesEveryEndpointAndWhatItNeeds) {
  std::vector<std::string> served;
  for (const Endpoint& endpoint : endpoints()) {
    const std::string path = absl::StrReplaceAll(std::string(endpoint.pattern), {{"{...}", "{route}"}});
    for (const std::string_view method : {"GET", "POST", "PUT", "PATCH", "DELETE"}) {
      if (endpoint.method.empty() || endpoint.method == method)
        served.push_back(fmt::format("{} {} {}", method, path, kNeeds.at(std::to_underlying(endpoint.need))));
    }
  }
  std::vector<std::string> described;
  const Json description = Json::parse(asset("openapi.json"));
  for (const auto& [path, item] : description.at("paths").items()) {
    for (const auto& [method, operation] : item.items()) {
      if (method != "parameters")
        described.push_back(
            fmt::format("{} {} {}", absl::AsciiStrToUpper(method), path, operation.value("x-needs", "")));
    }
  }
  EXPECT_THAT(described, testing::UnorderedElementsAreArray(served));
}

TEST(OpenApi, ItsReferencesResolveAndItNamesEveryReadOption) {
  const Json description = Json::parse(asset("openapi.json"));
  const Json leaves = description.flatten();
  for (const auto& [pointer, value] : leaves.items()) {
    if (pointer.ends_with("/$ref"))
      EXPECT_TRUE(description.contains(Json::json_pointer(value.get<std::string>().substr(1)))) << value;
  }
  for (const ReadOptionName& option : read_option_names()) {
    EXPECT_TRUE(description["components"]["parameters"].contains(option.name)) << option.name;
  }
}

}  // namespace
}  // namespace th
