#include "archive/interval.h"

namespace th::archive {
namespace {

constexpr double kSkewUs = 500'000;           // By which a right date may lie outside the points around it.
constexpr double kUsualLengthUs = 2'000'000;  // Longer ones had no round, as when the catalog had no leader.

}  // namespace

bool Interval::leaps() const {
  return length_us() > static_cast<double>(after.epoch.value - before.epoch.value) + kSkewUs;
}

// A leader's clock may be wrong, as nodes compare them only through the catalog's leader. Epochs run with the time, and
// otherwise only jump ahead, so a command's distance from the two points bounds its date.
std::optional<bool> Interval::is_in_time(Point command, std::int64_t time_us) const {
  if (command.epoch <= before.epoch) return true;  // It was slow to commit, so its date may be much earlier.
  // All count from the first point.
  const double wanted = static_cast<double>(time_us) - static_cast<double>(before.time_us);
  const double own = static_cast<double>(command.time_us) - static_cast<double>(before.time_us);
  const double earliest =
      length_us() - static_cast<double>(static_cast<std::int64_t>(after.epoch.value - command.epoch.value));
  const auto latest = static_cast<double>(command.epoch.value - before.epoch.value);
  const auto admits = [&](double date) { return -kSkewUs <= date && date <= length_us() + kSkewUs; };
  if (!admits(own)) return admits(earliest) && earliest <= wanted;
  if (leaps() || length_us() <= kUsualLengthUs) return own <= wanted;
  if (own < earliest - kSkewUs || own > latest + kSkewUs)
    return std::clamp(own, std::min(earliest, latest), latest) <= wanted;
  // A fast clock makes the epochs jump, so a date by it looks like a right one from before the jump.
  if (earliest + kSkewUs < wanted && wanted + kSkewUs < own) return std::nullopt;
  return own <= wanted;
}

}  // namespace th::archive
