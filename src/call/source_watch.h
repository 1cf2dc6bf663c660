#pragma once

#include "call/scatter.h"

namespace th {

// Keeps asking each source of a shuffle whether it still has its tallies. The hosts that fetch from one cannot tell a
// large slice from a paused machine, but Waves can, for as long as a source owes it an answer. Loop thread only.
class SourceWatch final : Waves::Asker {
 public:
  // Calls `lost` with the scatter's part for a source that is gone, which must destroy this object.
  SourceWatch(Env& env, Waves& waves, const Scatter& scatter, Instant deadline, Fn<void(std::uint32_t)> lost);
  ~SourceWatch() override;

 private:
  void ask_later();
  void on_answer(std::uint32_t part, Result<Bytes> answer) override;
  void on_lost(std::uint32_t part) override;
  std::span<const PartitionId> partitions_of(std::uint32_t part) const override;

  Env& env_;
  Waves& waves_;
  const Scatter& scatter_;
  const Instant deadline_;
  Fn<void(std::uint32_t)> lost_;
  Timer timer_;
  std::vector<AskId> asks_;  // By part, while one is out.
};

}  // namespace th
