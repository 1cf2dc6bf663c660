#include "sandbox/turn_run.h"

#include "tallyhost/abi/chunk.h"
#include "tallyhost/abi/shapes.h"

namespace th {

static_assert(TH_SCRATCH_STACK_BYTES == abi::kScratchStackBytes && TH_LATEST_SLOT == abi::kLatestSlot &&
              TH_MAX_ROW_EMITS == abi::kMaxRowEmits && TH_MAX_ENTRY_KEY_BYTES == abi::kMaxEntryKeyBytes &&
              TH_MAX_STRING_BYTES == abi::kMaxStringBytes && TH_KEY_INPUT == abi::kKeyInput &&
              TH_SCRATCH_HEAP_BYTES == abi::kScratchHeapBytes && TH_SCALAR == abi::kMaxTallies);

TurnRun::TurnRun(Invocation& invocation, const abi::Stage& stage, std::span<const std::uint32_t> loops,
                 ColumnSource& source, EmitSink& sink)
    : invocation_(invocation),
      stage_(stage),
      loops_(loops),
      source_(source),
      sink_(sink),
      inputs_(stage.inputs.begin(), stage.inputs.end()) {
  for (ThInput& input : turns_.inputs) input.row = TH_NO_ROW;
  if (stage.shape == abi::Shape::key) open_key_input();
}

void TurnRun::open_key_input() {
  static constexpr std::uint16_t kOnlyCode = 0;
  static constexpr std::uint8_t kNotNull = 0;
  key_columns_.resize(TH_LEAST_ELEMENTS);
  if (stage_.inputs[0].columns[0].type == abi::ColumnType::string) {
    key_text_.resize(abi::kMaxStringBytes);
    turns_.key_text = key_text_.data();
    key_columns_[0] = {.codes = &kOnlyCode, .nulls = &kNotNull, .bounds = turns_.key_bounds, .text = turns_.key_text};
  } else {
    key_columns_[0] = {.wide = &turns_.key_integer, .nulls = &kNotNull};
  }
  turns_.inputs[abi::kKeyInput] = {.columns = key_columns_.data(), .column_count = 1, .rows = 1, .row = 0};
  turns_.input_count = static_cast<std::uint32_t>(inputs_.size());
}

Result<> TurnRun::run(std::uint32_t number, std::string_view args) {
  TH_TRY(emitted_.allocate(stage_.tallies));
  TH_TRY(invocation_.prepare_turns(stage_, number, args, turns_));
  while (TH_TRY(source_.next_partition())) {
    invocation_.begin_partition();
    TH_TRY(stage_.shape == abi::Shape::key ? each_key() : each_row());
  }
  invocation_.end_turns(args);
  return {};
}

Result<> TurnRun::each_row() {
  for (std::uint32_t input = 0; input < inputs_.size(); ++input) {
    while (TH_TRY(read_chunk(input, turns_.inputs[0])) != 0) {
      TH_TRY(invocation_.run_loop(loops_[input], *this));
      TH_TRY(take_emitted(0, 0));
    }
  }
  return {};
}

Result<> TurnRun::each_key() {
  for (std::uint32_t input = 0; input < inputs_.size(); ++input) TH_TRY(next_columns(0, input));
  TH_TRY(invocation_.run_loop(loops_[0], *this));
  return take_emitted(0, 0);
}

Result<std::uint32_t> TurnRun::read_chunk(std::uint32_t input, ThInput& target) {
  const std::uint32_t rows = TH_TRY(inputs_[input].next(source_, input, target));
  TH_TRY(invocation_.count_rows(rows));
  texts_.dictionaries.clear();
  texts_.true_codes.clear();
  std::uint32_t codes = 0;
  for (const bool lent : {true, false}) {
    for (InputColumns& each : inputs_) codes = each.number_codes(lent, codes, texts_);
  }
  emitted_.follow_codes(codes);
  return rows;
}

Result<> TurnRun::take_emitted(std::uint32_t slots, std::uint32_t key_bytes) {
  return emitted_.hand_over(sink_, texts_, slots, key_bytes);
}

Result<> TurnRun::next_columns(std::uint32_t slots, std::uint32_t input) {
  TH_TRY(take_emitted(slots, 0));
  if (TH_TRY(read_chunk(input, turns_.inputs[input])) != 0) turns_.inputs[input].keys = inputs_[input].wide_keys();
  return {};
}

}  // namespace th
