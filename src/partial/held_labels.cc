#include "partial/held_labels.h"

#include "base/check.h"
#include "partial/merged.h"

namespace th {

Result<std::shared_ptr<const Labels>> HeldLabels::labels_for(const disclosure::Relabel& question, abi::KeyKind kind,
                                                             std::vector<Digest>& lacking) {
  const std::lock_guard lock(mutex_);
  LabelCache& cache = *labelling_.cache;
  if (auto labels = cache.find(question.digests, kind)) {
    for (const LabelPiece::Shared& piece : labels->pieces()) pinned_[piece->digest] = piece;
    return labels;
  }
  pinned_[labelling_.own->digest] = labelling_.own;
  for (const std::string_view bytes : question.pieces) {
    TH_TRY(lease_.grow_to(given_bytes_ += bytes.size()));
    const LabelPiece::Shared piece = TH_TRY(LabelPiece::of(TH_TRY(Tallies::read(Bytes(bytes)))));
    pinned_[piece->digest] = piece;
  }
  std::vector<LabelPiece::Shared> pieces;
  for (const Digest& digest : question.digests) {
    LabelPiece::Shared& piece = pinned_[digest];
    if (!piece) piece = cache.find_piece(digest);
    piece ? pieces.push_back(piece) : lacking.push_back(digest);
  }
  if (!lacking.empty()) return nullptr;
  return cache.build(std::move(pieces), kind);
}

Result<> HeldLabels::write_relabelled(TallyWriter& out, const std::shared_ptr<const Labels>& labels) const {
  Bytes bytes;
  TallyWriter layers(RunningTally::kLayers.size(), {&bytes});
  for (const RunningTally::Layer layer : RunningTally::kLayers) {
    const auto of_rows = tally_.numbers(layer, labels, [&] { return labels->of_keys(tally_[layer]); });
    TH_TRY(labels->write_relabelled(layers, tally_[layer], *of_rows, tally_.hidden(layer)));
  }
  const std::vector<abi::TallyView> both = TH_TRY(read_tallies(bytes));
  MergedTally sum(both[0]);
  for (const abi::TallyView& each : both) TH_TRY(sum.add(each));
  sum.write(out);
  return {};
}

Result<> HeldLabels::write_answer(TallyWriter& out, const disclosure::Relabel& question) {
  const abi::TallyView& tally = tally_[RunningTally::kBase];
  std::vector<Digest> lacking;
  if (const auto labels = TH_TRY(labels_for(question, tally.header.key_kind, lacking))) {
    TH_TRY(write_relabelled(out, labels));
  } else {
    TH_PROBE("labels.lacking");
    abi::TallyView nothing = tally;
    nothing.header = {tally.header.name, abi::KeyKind::bytes};
    write_rows(out, nothing, {});
  }
  write_byte_keys(out, {.key_kind = abi::KeyKind::bytes}, 0, lacking.size(), [&](std::size_t i) {
    return std::string_view(reinterpret_cast<const char*>(lacking[i].data()), lacking[i].size());
  });
  return {};
}

void HeldLabels::write_answer(TallyWriter& out, const disclosure::Lend& question) const {
  const bool wanted = std::ranges::binary_search(question.digests, labelling_.own->digest);
  write_byte_keys(out, {.key_kind = abi::KeyKind::bytes}, 0, wanted ? 1 : 0,
                  [this](std::size_t /*i*/) -> std::string_view { return labelling_.own->tallies->bytes(); });
}

}  // namespace th
