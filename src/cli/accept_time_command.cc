#include "cli/json_client.h"
#include "cli/printing.h"

namespace th {
namespace {

struct Arguments {
  ClientOptions client;
};

Result<> accept_time(const Arguments& arguments) {
  const std::int64_t now_us = std::chrono::system_clock::now().time_since_epoch() / 1us;
  TH_TRY(request_change(arguments.client, {"POST", "/v1/cluster/time", {}, Json{{"time_us", now_us}}.dump()}));
  fmt::print("Rows now expire by this machine's time, {}, as far as most nodes' clocks have reached it.\n",
             utc_time(now_us));
  return {};
}

}  // namespace

void add_accept_time_command(CLI::App& app) {
  add_action(app, "accept-time", "Let the expiry of rows catch up with this machine's clock",
             std::make_shared<Arguments>(), accept_time);
}

}  // namespace th
