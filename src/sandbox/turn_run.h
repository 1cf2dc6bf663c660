#pragma once

#include <array>
#include <vector>

#include "sandbox/emit_columns.h"
#include "sandbox/input_columns.h"
#include "sandbox/invocation.h"

namespace th {

// One run of a `row` or `key` stage: hands the source's chunks to the compiled loops, and what they emit to the sink.
class TurnRun : private TurnHost {
 public:
  // `loops` are the places in tallyhost_loops of the stage's functions. All of these outlive the run.
  TurnRun(Invocation& invocation, const abi::Stage& stage, std::span<const std::uint32_t> loops, ColumnSource& source,
          EmitSink& sink);

  // `number` is the stage's.
  Result<> run(std::uint32_t number, std::string_view args);

 private:
  Result<> each_row();
  Result<> each_key();
  void open_key_input();
  Result<std::uint32_t> read_chunk(std::uint32_t input, ThInput& target);

  Result<> take_emitted(std::uint32_t slots, std::uint32_t key_bytes) override;
  Result<> next_columns(std::uint32_t slots, std::uint32_t input) override;

  Invocation& invocation_;
  const abi::Stage& stage_;
  std::span<const std::uint32_t> loops_;
  ColumnSource& source_;
  EmitSink& sink_;
  ThTurns turns_{};
  EmitColumns emitted_{turns_};
  std::vector<InputColumns> inputs_;
  ChunkTexts texts_;
  std::vector<ThColumn> key_columns_;
  std::vector<char> key_text_;
};

}  // namespace th
