#include "archive/audit.h"

namespace th::archive {
namespace {

using Names = std::vector<std::string>;

Names segments_in(const Head& head, std::uint64_t folder) {
  Names names;
  const std::uint64_t first = std::max(folder * kSegmentsOfAFolder, head.spans.back().first_segment);
  const std::uint64_t end = std::min((folder + 1) * kSegmentsOfAFolder, head.segments);
  for (std::uint64_t number = first; number < end; ++number) names.push_back(head.segment_name(number));
  return names;
}

std::vector<Names> objects_of(const Span& span, const Base& base, const std::set<Digest>& modules) {
  std::vector<Names> folders(1);
  for (const Digest& hash : modules) folders.back().push_back(artifact_name(hash));
  for (std::size_t group = 0; group < base.groups.size(); ++group) {
    Names& names = folders.emplace_back();
    for (const CheckpointFile& file : base.groups[group].files)
      names.push_back(fmt::format("{}/{}/{}", name_in(kBlocks, span.era), group, file.name));
  }
  std::erase(folders, Names());
  return folders;
}

}  // namespace

Result<std::string> Audit::step(ObjectStore& store, const Head& head, const std::set<Digest>& modules) {
  const Span& span = head.spans.back();
  if (std::exchange(base_, span.base) != span.base || unseen_.empty()) {
    const Result<Base> base = read<Base>(store, name_in(kBases, base_));
    if (is_lost(base)) return name_in(kBases, base_);
    unseen_ = objects_of(span, TH_TRY(base), modules);
  }
  const std::uint64_t oldest = span.first_segment / kSegmentsOfAFolder;
  const std::uint64_t newest = head.segments / kSegmentsOfAFolder;
  Names names = segments_in(head, newest);
  if (oldest < newest)
    std::ranges::move(segments_in(head, oldest + steps_++ % (newest - oldest)), std::back_inserter(names));
  if (!unseen_.empty()) {
    std::ranges::move(unseen_.back(), std::back_inserter(names));
    unseen_.pop_back();
  }
  const std::size_t present = TH_TRY(count_present(store, names));
  return present < names.size() ? names[present] : "";
}

}  // namespace th::archive
