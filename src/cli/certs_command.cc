#include <optional>

#include <filesystem>

#include "cli/commands.h"
#include "os/disk/local_files.h"
#include "os/net/certificates.h"
#include "os/net/secret.h"

namespace th {
namespace {

struct CertsOptions {
  std::string dir;
  std::string authority;
  std::vector<std::string> hosts;
  unsigned days = kCertificateDays;
};

// The secret is kept with the authority, so that every folder issued from it gets the same one. None is ever replaced,
// so a new authority takes over that of the first folder that it issues.
Result<std::string> choose_secret(const std::filesystem::path& folder, const std::filesystem::path& home) {
  std::optional<std::string> chosen;
  for (const std::filesystem::path& path : {home / "secret", folder / "secret"}) {
    const Result<std::string> found = read_local_file(path);
    if (!found && found.error().code == Code::not_found) continue;
    if (chosen && *chosen != TH_TRY(found)) {
      return fail(Code::conflict, "other_secret", "{} differs from {}; delete the one that the cluster is not to use",
                  path.string(), (home / "secret").string());
    }
    chosen = TH_TRY(found);
  }
  return chosen.value_or(make_secret() + "\n");
}

Result<> make(const CertsOptions& options) {
  const std::filesystem::path folder = options.dir;
  const std::filesystem::path home = options.authority.empty() ? options.dir : options.authority;
  const std::string secret = TH_TRY(choose_secret(folder, home));
  TH_TRY(make_certificates(folder, options.hosts, options.days, home));
  for (const std::filesystem::path& place : {home, folder}) TH_TRY(write_private_file(place / "secret", secret));
  fmt::print(
      "Wrote a certificate for {} days to {}.\n"
      "  Nodes need    ca.pem, node.pem, node.key and secret: --tls-dir DIR --secret-file DIR/secret\n"
      "  Clients need  ca.pem: --ca DIR/ca.pem\n"
      "  Keep {} off the nodes. It is needed only to run this command again.\n",
      options.days, folder.string(), (home / "ca.key").string());
  return {};
}

}  // namespace

void add_certs_command(CLI::App& app) {
  const auto options = std::make_shared<CertsOptions>();
  CLI::App& command = *app.add_subcommand("certs", "Make or renew a cluster's certificates and secret");
  command.add_option("--dir", options->dir, "The folder to write")->required();
  command.add_option("--hosts", options->hosts, "The names and IP addresses that clients use, separated by commas")
      ->delimiter(',')
      ->required();
  command.add_option("--days", options->days, "How long the certificate lasts")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
  command.add_option("--authority", options->authority, "The folder of the authority and the secret [--dir]")
      ->check(not_empty());
  on_run(command, [options] { return make(*options); });
}

}  // namespace th
