#pragma once

#include <algorithm>

#include "deploy/artifacts.h"
#include "shard/run/protocol.h"

namespace th {

// Makes a job into what the same call will most likely ask for once `next` has replaced the job's artifact. Returns
// false if either is not loaded, or `next` has no such function of rows. Loop thread only.
inline bool pass_to_heir(const Artifacts& artifacts, Job& job, const Digest& next) {
  const auto old_program = artifacts.find(job.native);
  const auto new_program = artifacts.find(next);
  if (!old_program || !new_program) return false;
  const abi::Stage& old = old_program->manifest().stages[job.stage];
  const std::vector<abi::Stage>& stages = new_program->manifest().stages;
  const auto reads_alike = [](const abi::Input& a, const abi::Input& b) {
    return a.table == b.table && encode(a.columns) == encode(b.columns);
  };
  const auto heir = std::ranges::find_if(stages, [&](const abi::Stage& stage) {
    return stage.name == old.name && stage.shape == abi::Shape::row &&
           std::ranges::equal(stage.inputs, old.inputs, reads_alike);
  });
  if (heir == stages.end()) return false;
  job.native = next;
  job.stage = static_cast<std::uint32_t>(heir - stages.begin());
  return true;
}

}  // namespace th
