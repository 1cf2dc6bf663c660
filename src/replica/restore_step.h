#pragma once

#include "base/codec.h"

namespace th {

// A log entry that brings a part of a backup into a partition or a result group (docs/formats/backup.md).
//
// Steps count from 0, and a group applies only the next one. So a repeat or a late copy changes nothing, and a restore
// that was cut short goes on where it was.
struct RestoreStep {
  static constexpr std::uint64_t kUsualBytes = 4_MiB;

  std::uint64_t number = 0;
  Bytes body;  // Its meaning is the state machine's.
};

// How many steps the group has applied.
using RestoreOutcome = Result<std::uint64_t>;

// Takes the body of each step in turn.
using StepSink = Fn<Result<>(Bytes)>;

// Gives the encoded outcome. `apply` takes the decoded body; its error is a refusal, the same on every replica,
// and must leave nothing that a repeat of the step would double.
template <class Body, class Apply>
Bytes apply_step(const RestoreStep& step, std::uint64_t& applied_steps, Apply apply) {
  return encode([&]() -> RestoreOutcome {
    if (step.number != applied_steps) return applied_steps;
    std::optional<Body> body = abi::decode<Body>(step.body);
    if (!body) return fail(Code::bad_request, "bad_step", "this release cannot read that step of a restore");
    TH_TRY(apply(*std::move(body)));
    return ++applied_steps;
  }());
}

}  // namespace th
