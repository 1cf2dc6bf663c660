#include "api/access.h"
#include "cli/json_client.h"
#include "cli/printing.h"

namespace th {
namespace {

struct AccessOptions {
  ClientOptions client;
  std::string name;
  std::string token_id;
  bool admin = false;
  std::map<std::string, std::vector<std::string>> rights;

  std::string path() const { return "/v1/principals/" + url_escape(name); }
};

Result<> list_principals(const AccessOptions& options) {
  std::vector<std::vector<std::string>> rows{{"PRINCIPAL", "ADMIN", "CALL", "WRITE", "READ", "DEPLOY", "TOKENS"}};
  const Json body = TH_TRY(request_json(options.client, {"GET", "/v1/principals"}, "principals"));
  for (const Json& one : body.at("principals")) {
    rows.push_back({one.at("name"), one.at("admin") == true ? "yes" : "no", comma_list(one.at("call")),
                    comma_list(one.at("write")), comma_list(one.at("read")), comma_list(one.at("deploy")),
                    std::to_string(one.at("tokens").size())});
  }
  print_table(rows);
  return {};
}

Result<> put_principal(const AccessOptions& options) {
  Json rights = options.rights;
  rights["admin"] = options.admin;
  TH_TRY(request_change(options.client, {"PUT", options.path(), {}, rights.dump()}));
  fmt::print("{} now has exactly these rights.\n", options.name);
  return {};
}

Result<> remove_principal(const AccessOptions& options) {
  TH_TRY(request_change(options.client, {"DELETE", options.path()}));
  fmt::print("Removed {} and its tokens.\n", options.name);
  return {};
}

Result<> list_tokens(const AccessOptions& options) {
  std::vector<std::vector<std::string>> rows{{"PRINCIPAL", "TOKEN ID", "CREATED"}};
  const Json body = TH_TRY(request_json(options.client, {"GET", "/v1/principals"}, "principals"));
  for (const Json& one : body.at("principals")) {
    for (const Json& token : one.at("tokens"))
      rows.push_back({one.at("name"), token.at("id"), utc_time(token.at("created_us"))});
  }
  print_table(rows);
  return {};
}

Result<> create_token(const AccessOptions& options) {
  const Json made = TH_TRY(request_json(options.client, {"POST", options.path() + "/tokens"}, "token"));
  fmt::print("{}\n", made.value("token", ""));
  fmt::print(stderr, "Its id is {}. The token cannot be shown again.\n", made.value("id", ""));
  return {};
}

Result<> revoke_token(const AccessOptions& options) {
  const bool is_token = options.token_id.size() == 2 * sizeof(Digest);
  const std::string id = is_token ? token_id(sha256(options.token_id)) : options.token_id;
  TH_TRY(request_change(options.client, {"DELETE", options.path() + "/tokens/" + url_escape(id)}));
  fmt::print("Revoked {}.\n", id);
  return {};
}

}  // namespace

void add_principal_command(CLI::App& app) {
  const auto options = std::make_shared<AccessOptions>();
  CLI::App& command = *app.add_subcommand("principal", "Say who may do what")->require_subcommand(1);
  add_action(command, "list", "List principals and their rights", options, list_principals);
  CLI::App& put = add_action(command, "put", "Create a principal or replace its rights; * stands for all names",
                             options, put_principal);
  put.add_option("PRINCIPAL", options->name)->required();
  put.add_flag("--admin", options->admin, "Every right");
  for (const auto& [right, help] : {std::pair{"call", "Services to call"},
                                    {"write", "Tables to insert into and delete from"},
                                    {"read", "Tables to read by key, and to let its services read"},
                                    {"deploy", "Services to deploy, roll back and remove"}}) {
    put.add_option(std::string("--") + right, options->rights[right], help)->delimiter(',')->allow_extra_args(false);
  }
  add_action(command, "remove", "Remove a principal and its tokens", options, remove_principal)
      .add_option("PRINCIPAL", options->name)
      ->required();
}

void add_token_command(CLI::App& app) {
  const auto options = std::make_shared<AccessOptions>();
  CLI::App& command = *app.add_subcommand("token", "Make and revoke tokens")->require_subcommand(1);
  add_action(command, "list", "List the ids of all tokens", options, list_tokens);
  add_action(command, "create", "Print a new token for a principal", options, create_token)
      .add_option("PRINCIPAL", options->name)
      ->required();
  CLI::App& revoke = add_action(command, "revoke", "Revoke a token", options, revoke_token);
  revoke.add_option("PRINCIPAL", options->name)->required();
  revoke.add_option("ID", options->token_id, "Its id, or the token itself")->required();
}

}  // namespace th
