#include "cli/load/turn.h"

#include <random>
#include <thread>

#include "os/net/secret.h"

namespace th::load {

Result<HttpResponse> Turn::send(Client& client, HttpRequest request) {
  using Clock = std::chrono::steady_clock;
  constexpr Duration kLongestPause = 10s;
  request.headers.emplace_back("idempotency-key", make_secret());
  const std::string target = request.target;
  const Clock::time_point give_up = Clock::now() + kPatience;
  std::optional<std::uint64_t> number;
  std::random_device draw;
  for (Duration pause = 10ms;;) {
    number = TH_TRY(number_after(client, number));
    request.target = fmt::format("{}&{}={}", target, kTurnOption, *number);
    const Clock::time_point began = Clock::now();
    Result<HttpResponse> answer = client.send_retrying(request, kPatience);
    if (answer || answer.error().reason != kOvertaken || Clock::now() > give_up) return answer;
    // Two commands would overtake each other for ever, unless one waits for about as long as a piece takes.
    pause = std::min(kLongestPause, std::max(2 * pause, std::chrono::ceil<Duration>(Clock::now() - began)));
    if (raises_) std::this_thread::sleep_for(pause * std::uniform_real_distribution(0.0, 2.0)(draw));
  }
}

Result<std::uint64_t> Turn::number_after(Client& client, std::optional<std::uint64_t> refused) {
  const std::scoped_lock lock(mutex_);
  if (!number_ || number_ == refused) number_ = TH_TRY(table_.draw_turn(client, raises_));
  return number_.value();
}

}  // namespace th::load
