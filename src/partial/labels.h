#pragma once

#include <list>
#include <mutex>

#include "base/hash.h"
#include "partial/key_set.h"

// The copies that hosts keep of the tables which an abi::Reference names. Each host reads a *piece* of such a table
// from the partitions that it leads. A piece is known by the hash of its content, so a copy is current exactly if it
// has the pieces that the leaders name in this call, and nothing ever has to be invalidated.
namespace th {

// Immutable.
struct LabelPiece {
  using Shared = std::shared_ptr<const LabelPiece>;

  // From the partial of a reference's stage, which is untrusted.
  static Result<Shared> of(std::shared_ptr<const Tallies> tallies);

  // What it counts against a cap. The sum over all pieces does not depend on how the table is cut.
  std::uint64_t size_bytes() const;

  Digest digest;
  std::shared_ptr<const Tallies> tallies;
};

// All pieces of one table, by key. Immutable.
class Labels {
 public:
  // The pieces ascend by digest. Fails if a key has two labels.
  static Result<std::shared_ptr<const Labels>> of(std::vector<LabelPiece::Shared> pieces, abi::KeyKind kind);

  Labels(std::vector<LabelPiece::Shared> pieces, abi::KeyKind kind) : pieces_(std::move(pieces)), keys_(kind) {}

  std::span<const LabelPiece::Shared> pieces() const { return pieces_; }
  bool is(std::span<const Digest> digests, abi::KeyKind kind) const;
  std::uint64_t size_bytes() const;

  // The number of each key's label.
  TallyRows of_keys(const abi::TallyView& tally) const;
  // Writes the tally but for its hidden rows, added up by those numbers.
  Result<> write_relabelled(TallyWriter& out, const abi::TallyView& tally, TallyRows places,
                            std::span<const std::uint32_t> hidden) const;

 private:
  std::vector<LabelPiece::Shared> pieces_;
  KeySet keys_;
  TallyRows label_of_;                  // By the number of a key.
  KeySet labels_{abi::KeyKind::bytes};  // Number 0 is that of the keys without a label.
};

// The copies that a host has used most recently. Safe from any thread.
class LabelCache {
 public:
  // About four tables of 200,000 rows. The latest copy stays whatever its size.
  static constexpr std::uint64_t kMostBytes = 96_MiB;

  // Both may give null.
  std::shared_ptr<const Labels> find(std::span<const Digest> digests, abi::KeyKind kind);
  LabelPiece::Shared find_piece(const Digest& digest);
  // The copy of these pieces, which ascend by digest. Callers that want it at once wait for the one who builds it.
  Result<std::shared_ptr<const Labels>> build(std::vector<LabelPiece::Shared> pieces, abi::KeyKind kind);

 private:
  void add(std::shared_ptr<const Labels> labels);

  std::mutex building_;  // Taken before `mutex_`.
  std::mutex mutex_;
  std::list<std::shared_ptr<const Labels>> recent_;  // The latest first.
};

// A host's side of one abi::Reference in one order.
struct Labelling {
  std::uint32_t tally = 0;
  LabelPiece::Shared own;
  std::shared_ptr<LabelCache> cache;
};

}  // namespace th
