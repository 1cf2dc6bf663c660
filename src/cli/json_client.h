#pragma once

#include <nlohmann/json.hpp>

#include "cli/client.h"
#include "cli/commands.h"

// What the commands that make one request have in common.
namespace th {

using Json = nlohmann::ordered_json;

// All retry, under one key.
Result<> request_change(const ClientOptions& options, HttpRequest request);
Result<HttpResponse> send_request(const ClientOptions& options, HttpRequest request);
// A node's answer has the `field`. Any other may be a gateway's.
Result<Json> request_json(const ClientOptions& options, HttpRequest request, std::string_view field);

// Adds a subcommand that takes the cluster's options and calls `run` with all of them.
template <class Options>
CLI::App& add_action(CLI::App& parent, const std::string& name, const std::string& help,
                     const std::shared_ptr<Options>& options, Result<> (*run)(const Options&)) {
  CLI::App& action = *parent.add_subcommand(name, help);
  add_client_options(action, options->client);
  on_run(action, [options, run] { return run(*options); });
  return action;
}

}  // namespace th
