#include <ranges>

#include "cli/json_client.h"
#include "cli/printing.h"

namespace th {
namespace {

struct ServiceOptions {
  ClientOptions client;
  std::string name;
  unsigned version = 0;

  std::string path() const { return "/v1/services/" + url_escape(name); }
};

void print_versions(const Json& versions, const std::string& name) {
  constexpr std::size_t kHashDigits = 12;
  std::vector<std::vector<std::string>> rows{{"SERVICE", "VERSION", "ARTIFACT", "DEPLOYED", "BY", "TABLES"}};
  for (const Json& version : versions) {
    rows.push_back({version.value("name", name), version.at("version").dump(),
                    version.value("artifact", "").substr(0, kHashDigits), utc_time(version.at("deployed_us")),
                    version.at("deployed_by"), comma_list(version.at("tables"))});
  }
  if (!name.empty()) rows.back()[1] += " (live)";
  print_table(rows);
}

Result<> list(const ServiceOptions& options) {
  print_versions(TH_TRY(request_json(options.client, {"GET", "/v1/services"}, "services")).at("services"), "");
  return {};
}

Result<> versions(const ServiceOptions& options) {
  print_versions(TH_TRY(request_json(options.client, {"GET", options.path()}, "versions")).at("versions"),
                 options.name);
  return {};
}

// A deploy that was retried may be listed twice, so the version just before the live one can be the same code.
Result<unsigned> previous_version(const ServiceOptions& options) {
  const Json versions = TH_TRY(request_json(options.client, {"GET", options.path()}, "versions")).at("versions");
  for (const Json& version : std::views::reverse(versions)) {
    if (version.at("artifact") != versions.back().at("artifact")) return version.at("version").get<unsigned>();
  }
  return fail(Code::not_found, "unknown_version", "{} keeps no version with other code than the live one",
              options.name);
}

Result<> roll_back(const ServiceOptions& options) {
  const unsigned number = options.version != 0 ? options.version : TH_TRY(previous_version(options));
  const auto live = request_json(
      options.client, {"POST", options.path() + "/rollback", {}, Json{{"version", number}}.dump()}, "version");
  if (!live && live.error().retryable()) {
    return fail(live.error().code, live.error().reason,
                "{}. It may still take effect, so repeat it with its number: tallyhost service rollback {} {}",
                live.error().detail, options.name, number);
  }
  print_versions(Json::array({TH_TRY(live)}), options.name);
  return {};
}

Result<> remove(const ServiceOptions& options) {
  TH_TRY(request_change(options.client, {"DELETE", options.path()}));
  fmt::print("Removed {}.\n", options.name);
  return {};
}

}  // namespace

void add_service_command(CLI::App& app) {
  const auto options = std::make_shared<ServiceOptions>();
  CLI::App& command =
      *app.add_subcommand("service", "List services and their versions, roll back and remove")->require_subcommand(1);
  add_action(command, "list", "List the live version of each service", options, list);
  add_action(command, "versions", "List a service's latest versions", options, versions)
      .add_option("SERVICE", options->name)
      ->required();
  CLI::App& back =
      add_action(command, "rollback", "Make an earlier version live again, as a new version", options, roll_back);
  back.add_option("SERVICE", options->name)->required();
  back.add_option("VERSION", options->version, "Default: the latest with other code than the live one")
      ->check(CLI::PositiveNumber);
  add_action(command, "remove", "Remove a service; its published results stay", options, remove)
      .add_option("SERVICE", options->name)
      ->required();
}

}  // namespace th
