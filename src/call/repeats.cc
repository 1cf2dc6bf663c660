#include "call/repeats.h"

namespace th {
namespace {

constexpr Duration kTellingGap = 50ms;

}  // namespace

bool Repeats::is_repeat(Mark mark) const {
  const auto is_in = [&](const auto& marks) {
    const auto found = marks.find(mark);
    return found != marks.end() && found->second > loop_.now() - kMemory;
  };
  return is_in(newer_) || is_in(older_);
}

void Repeats::note_waiting(Mark mark) {
  if (is_repeat(mark)) return;
  remember(mark);
  untold_.push_back(mark);
  if (!timer_.pending()) timer_.start(kTellingGap, [this] { tell_(std::exchange(untold_, {})); });
}

void Repeats::hear(const std::vector<Mark>& marks) {
  for (const Mark mark : marks) remember(mark);
}

void Repeats::remember(Mark mark) {
  const Instant now = loop_.now();
  if (now > turned_at_ + kMemory) {
    older_ = std::exchange(newer_, {});
    turned_at_ = now;
  }
  newer_[mark] = now;
}

}  // namespace th
