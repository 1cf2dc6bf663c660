#include "shard/run/stage_run.h"

namespace th {
namespace {

// Tells the adder where partitions end.
class WatchedRows final : public RowSource {
 public:
  WatchedRows(RowSource& rows, Adder& adder) : rows_(rows), adder_(adder) {}

  Result<bool> next_partition() override {
    adder_.end_partition();
    return rows_.next_partition();
  }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    return rows_.next_chunk(input, buffer);
  }

 private:
  RowSource& rows_;
  Adder& adder_;
};

}  // namespace

Result<Bytes> run_stage(const Program& program, const Job& job, RowSource& rows, const Allowance& allowance) {
  const abi::Stage& stage = program.manifest().stages[job.stage];
  if (stage.shape == abi::Shape::partition) return program.run_partitions(job.stage, job.args, rows, allowance);
  Adder adder(stage, job.ranks, allowance.budget);
  TH_TRY(add_stage(program, job, rows, allowance, adder));
  return adder.finish();
}

Result<> add_stage(const Program& program, const Job& job, RowSource& rows, const Allowance& allowance, Adder& adder,
                   SpanSums* sums) {
  WatchedRows watched(rows, adder);
  return program.run_shaped(job.stage, job.args, watched, sums != nullptr ? sums->in_front_of(adder) : adder,
                            allowance);
}

bool can_reuse(const abi::Stage& stage) {
  return stage.shape == abi::Shape::row && stage.inputs.size() == 1 && !stage.inputs[0].grouped;
}

bool can_reuse(const Program& program, const Job& job) {
  const std::vector<abi::Stage>& stages = program.manifest().stages;
  return job.stage < stages.size() && can_reuse(stages[job.stage]) && job.inputs.size() == 1;
}

}  // namespace th
