#include "cli/backup_holds.h"

#include <condition_variable>

#include "base/hash.h"
#include "cli/backup_folder.h"
#include "os/net/secret.h"

namespace th::backup {
namespace {

// It outlasts the minute for which a backup bears failures.
constexpr std::chrono::seconds kLease = 90s;
constexpr Duration kRenewalInterval = 10s;
constexpr Duration kTakeTimeout = 2 * kRequestTimeout;

}  // namespace

Result<Catalog> ask_catalog(Client& client) {
  return decode_sealed<Catalog>("catalog",
                                client.send({.method = "POST", .target = "/v1/backup/catalog"}, kRequestTimeout));
}

Holds::Holds(Client client) : client_(std::move(client)), id_(checksum(make_secret()) | 1) {}

// Holds that are not released, or not renewed, end with their lease.
Holds::~Holds() {
  renewer_ = {};
  std::ignore = client_.send({.method = "DELETE", .target = target()}, kRequestTimeout);
}

std::string Holds::target() const { return fmt::format("/v1/backup/holds/{}", id_); }

Result<HeldCluster> Holds::take() {
  const HttpRequest request{.method = "POST", .target = fmt::format("{}?lease_s={}", target(), kLease.count())};
  HeldCluster held;
  TH_TRY(persist([&]() -> Result<> {
    held = TH_TRY(TH_TRY(decode_sealed<Result<HeldCluster>>("holds", client_.send(request, kTakeTimeout))));
    return {};
  }));
  renewer_ = std::jthread([this](const std::stop_token& stop) { renew_until(stop); });
  return held;
}

void Holds::release(Client& client, PartitionId partition) const {
  std::ignore =
      client.send({.method = "DELETE", .target = fmt::format("{}?partition={}", target(), partition)}, kRequestTimeout);
}

void Holds::renew_until(const std::stop_token& stop) {
  const HttpRequest request{.method = "PUT", .target = fmt::format("{}?lease_s={}", target(), kLease.count())};
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  for (Duration pause = kRenewalInterval; !stopped.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); });)
    pause = client_.send(request, kRequestTimeout) ? kRenewalInterval : kRenewalInterval / 10;
}

}  // namespace th::backup
