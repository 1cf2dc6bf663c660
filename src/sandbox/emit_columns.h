#pragma once

#include <memory>
#include <vector>

#include "base/memory_account.h"
#include "sandbox/chunk_texts.h"
#include "sandbox/native_turns.h"
#include "tallyhost/abi/layout.h"

namespace th {

// The columns into which a stage's turns emit: one of keys for each tally, and one of values for each measure.
class EmitColumns {
 public:
  // Points `turns`, which outlives this, at the columns.
  explicit EmitColumns(ThTurns& turns) : turns_(turns) {}
  EmitColumns(const EmitColumns&) = delete;
  EmitColumns& operator=(const EmitColumns&) = delete;
  ~EmitColumns();
  Result<> allocate(std::span<const abi::TallyLayout> tallies);

  // Gives the sink all that was emitted, and empties the columns.
  //
  // A turn that is under way has `slots` in use. Their entries are made again, with bytes of their own in place of a
  // chunk's codes. Afterwards each column has room for one more, and there is room for a key of `key_bytes`.
  Result<> hand_over(EmitSink& sink, const ChunkTexts& chunks, std::uint32_t slots, std::uint32_t key_bytes);
  // After hand_over(), when the chunks have changed and have this many codes.
  void follow_codes(std::uint32_t chunk_codes);

 private:
  struct Arena {
    std::unique_ptr<std::byte[]> bytes;
    std::size_t size_bytes = 0;
  };

  // A run may have only a few rows, and would spend most of its time on getting half a megabyte. So each thread keeps
  // the arena of its last run.
  static Arena& kept_arena();
  template <class T>
  T* cut(std::size_t count);
  KeyPairs pairs_at(const std::int64_t* keys, std::size_t count) const;
  void replace_stand_ins(std::span<const std::uint32_t> true_codes);
  Result<> sort_out_pairs(const EmittedTexts& texts, bool sink_takes_them);
  Result<> keep_slots(const EmittedTexts& texts, std::uint32_t slots, std::uint32_t key_bytes);

  ThTurns& turns_;
  MemoryAccount::Lease lease_;
  Arena arena_;
  std::size_t arena_bytes_ = 0;  // That this run uses.
  std::size_t cut_bytes_ = 0;
  std::unique_ptr<char[]> key_text_;
  std::vector<ThTally> tallies_;
  std::vector<ThMeasure> measures_;
  std::vector<std::uint32_t> repeated_;  // See Emitted.

  // Scratch space of hand_over().
  std::vector<std::span<const std::int64_t>> keys_;
  std::vector<EmittedValues> values_;
  std::vector<EmittedTexts::Dictionary> dictionaries_;
  std::string kept_text_;
  std::vector<KeyPairs> pairs_;
  std::string spelled_text_;
  std::vector<std::uint32_t> spelled_bounds_;
};

}  // namespace th
