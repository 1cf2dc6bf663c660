#include "cli/load/replacement.h"

#include <condition_variable>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "catalog/staging.h"
#include "os/net/secret.h"

namespace th::load {
namespace {

constexpr int kRenewalsALease = 5;
// The lease ends the stage if the cluster cannot be told.
constexpr Duration kAbandonPatience = 5s;

}  // namespace

struct Replacement::State {
  HttpRequest request(const char* method, std::string_view step = {}) const {
    HttpRequest request = table.post(fmt::format("stages/{}{}", table.id(), step), "application/json", {});
    request.method = method;
    return request;
  }

  // Each try is short, so that a node which hangs leaves time to ask the next.
  void keep_renewing(const std::stop_token& stop, Duration gap) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any woken;
    while (!is_gone && !woken.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); })) {
      const Result<HttpResponse> renewed = client.send_retrying(renewal, 2 * gap, /*silence=*/gap / 2);
      is_gone = !renewed && renewed.error().reason == kStageGone;
    }
  }

  // So that calls over long windows go on after the swap. The nodes bound the wait.
  Result<> await_sums(Client& caller) const {
    for (Duration pause = 5ms;; pause = std::min<Duration>(2 * pause, 500ms)) {
      const HttpResponse response = TH_TRY(caller.send_retrying(request("POST", "/sums"), kPatience));
      if (!nlohmann::json::parse(response.body).value("preparing", false)) return {};
      std::this_thread::sleep_for(pause);
    }
  }

  ~State() {
    renewer = {};
    if (is_swapped || is_gone) return;
    std::ignore = client.send_retrying(request("DELETE"), kAbandonPatience);
  }

  Client client;  // The renewer's, for as long as that runs.
  RemoteTable table;
  HttpRequest renewal = request("PUT");
  std::string swap_key = make_secret();
  bool is_swapped = false;
  std::atomic<bool> is_gone = false;
  std::jthread renewer;
};

Result<Replacement> Replacement::begin(Client& client, const RemoteTable& table, const std::string& mirror) {
  Client own = TH_TRY(client.another());
  const std::string path =
      "stages?mirror=" + url_escape(mirror) + (table.may_forget_deleted() ? "&forget_deleted=true" : "");
  const HttpResponse response =
      TH_TRY(client.send_retrying(table.post(path, "application/json", table.planned_schema()), kPatience));
  const nlohmann::json answer = nlohmann::json::parse(response.body);
  if (!answer.contains("stage") || !answer.contains("lease_ms")) return not_from_a_node();
  if (answer.value("forgets_deleted", false))
    fmt::print(stderr, "With its new schema, {} forgets the versions at which rows were deleted.\n", table.name());
  auto state =
      std::make_unique<State>(std::move(own), table.stage(TableId(answer["stage"].get<std::uint32_t>()), mirror));
  const Duration gap = Duration(answer["lease_ms"].get<std::int64_t>() * 1ms) / kRenewalsALease;
  state->renewer = std::jthread([&kept = *state, gap](const std::stop_token& stop) { kept.keep_renewing(stop, gap); });
  return Replacement(std::move(state));
}

Replacement::Replacement(std::unique_ptr<State> state) : state_(std::move(state)) {}
Replacement::Replacement(Replacement&&) noexcept = default;
Replacement& Replacement::operator=(Replacement&&) noexcept = default;
Replacement::~Replacement() = default;

const RemoteTable& Replacement::table() const { return state_->table; }

Result<> Replacement::check() const {
  if (state_->is_gone && !state_->is_swapped) return stage_gone(table().name());
  return {};
}

Error Replacement::explain(Error error) const {
  const bool is_dropped = error.code == Code::not_found && error.reason == "unknown_table";
  return is_dropped && !state_->is_swapped ? stage_gone(table().name()).error() : std::move(error);
}

Result<> Replacement::swap(Client& client) {
  TH_TRY(state_->await_sums(client));
  HttpRequest request = state_->request("POST", "/swap");
  request.headers.emplace_back("idempotency-key", state_->swap_key);
  TH_TRY(client.change(std::move(request), kPatience));
  state_->is_swapped = true;
  state_->renewer = {};
  return {};
}

}  // namespace th::load
