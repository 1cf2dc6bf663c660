#pragma once

#include "base/codec.h"
#include "base/ids.h"
#include "base/level.h"

namespace th {

// A log entry that brings a part of a backup into a partition or a result group (docs/internals/formats/backup.md).
//
// Steps count from 0, and a group applies only the next one. So a repeat or a late copy changes nothing, and a restore
// that was cut short goes on where it was.
struct RestoreStep {
  static constexpr std::uint64_t kUsualBytes = 4_MiB;

  // A standby's step applies at any count from `least` to `number`, and moves that on to `to`. It needs no body.
  struct Leap {
    std::uint64_t least = 0;
    std::uint64_t to = 0;
    bool operator==(const Leap&) const = default;
  };

  std::uint64_t number = 0;
  Bytes body;  // Its meaning is the state machine's.
  Since<3, Leap> leap;
};

// What the count of steps means in a standby (docs/internals/formats/standby.md). It only grows.
namespace step_count {

inline constexpr unsigned kFillShift = 44;
inline constexpr std::uint64_t kFollowing = std::uint64_t{1} << (kFillShift - 1);
inline constexpr std::uint64_t kPromoted = std::uint64_t{1} << 63;
inline constexpr std::uint64_t kSealed = UINT64_MAX;  // Of a primary that has handed over.

// Fills count from 1.
constexpr std::uint64_t filling(std::uint32_t fill, std::uint64_t steps) {
  return (std::uint64_t{fill} << kFillShift) + steps;
}
// It has the primary's log through this entry.
constexpr std::uint64_t following(std::uint32_t fill, LogIndex index) {
  return filling(fill, kFollowing + index.value);
}
constexpr std::uint32_t fill_of(std::uint64_t count) { return static_cast<std::uint32_t>(count >> kFillShift); }
constexpr LogIndex index_of(std::uint64_t count) { return LogIndex(count % kFollowing); }

// Whether only steps may change the group.
constexpr bool is_closed(std::uint64_t count) { return fill_of(count) > 0 && count != kPromoted; }
constexpr bool is_filling(std::uint64_t count) { return is_closed(count) && (count & kFollowing) == 0; }

}  // namespace step_count

// What a closed group answers to any other command.
inline std::unexpected<Error> group_closed() {
  return fail(Code::unavailable, "not_primary", "this cluster is a standby, or has handed over to its standby");
}

// How many steps the group has applied.
using RestoreOutcome = Result<std::uint64_t>;

// Takes the body of each step in turn.
using StepSink = Fn<Result<>(Bytes)>;
// Gives the sink the steps of one more file, if there is one.
using StepCutter = Fn<Result<bool>(StepSink&)>;

inline Result<> cut_all(StepCutter& cutter, StepSink& sink) {
  for (bool has_more = true; has_more;) has_more = TH_TRY(cutter(sink));
  return {};
}

// Gives the encoded outcome. `apply` takes the decoded body; its error is a refusal, the same on every replica,
// and must leave nothing that a repeat of the step would double.
template <class Body, class Apply>
Bytes apply_step(const RestoreStep& step, std::uint64_t& applied_steps, Apply apply) {
  return encode([&]() -> RestoreOutcome {
    const bool leaps = !step.leap.is_left_out();
    if (applied_steps < (leaps ? step.leap->least : step.number) || applied_steps > step.number) return applied_steps;
    if (!leaps || !step.body.empty()) {
      std::optional<Body> body = abi::decode<Body>(step.body);
      if (!body) return fail(Code::bad_request, "bad_step", "this release cannot read that step of a restore");
      TH_TRY(apply(*std::move(body)));
    }
    return applied_steps = leaps ? step.leap->to : applied_steps + 1;
  }());
}

}  // namespace th
