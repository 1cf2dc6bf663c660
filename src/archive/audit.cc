#include "archive/audit.h"

#include "base/contains.h"
#include "catalog/commands.h"
#include "catalog/machine.h"

namespace th::archive {
namespace {

using Names = std::vector<std::string>;

// A round adds one segment, so the reading gains on the writing. It costs a tenth of a round in S3.
constexpr int kReadsOfAStep = 4;
constexpr std::int64_t kBytesOfAStep = 4_MiB;

Names segments_in(const Head& head, std::uint64_t folder) {
  Names names;
  const std::uint64_t first = std::max(folder * kSegmentsOfAFolder, head.spans.back().first_segment);
  const std::uint64_t end = std::min((folder + 1) * kSegmentsOfAFolder, head.segments);
  for (std::uint64_t number = first; number < end; ++number) names.push_back(head.segment_name(number));
  return names;
}

}  // namespace

std::set<Digest> listed_modules(const Catalog& catalog) {
  std::set<Digest> modules;
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) modules.insert(version.artifact);
  }
  return modules;
}

std::set<Digest> deployed_modules(const LogPage& of_catalog) {
  std::set<Digest> modules;
  for (const LoggedCommand& logged : of_catalog.commands) {
    const Result<CatalogCommand> command = decode<CatalogCommand>(logged.bytes);
    const auto* request = command ? std::get_if<RequestChange>(&*command) : nullptr;
    const auto* activate = request != nullptr ? std::get_if<ActivateService>(&request->change) : nullptr;
    if (activate != nullptr && !activate->only_a_repeat) modules.insert(activate->version.artifact);
  }
  return modules;
}

std::vector<Audit::Object> Audit::objects_of(const Span& span, const Base& base, const std::set<Digest>& modules) {
  std::vector<Object> objects;
  for (const Digest& hash : modules) objects.push_back({.name = artifact_name(hash), .module = hash});
  for (std::size_t group = 0; group < base.groups.size(); ++group) {
    for (const CheckpointFile& file : base.groups[group].files)
      objects.push_back({fmt::format("{}/{}/{}", name_in(kBlocks, span.era), group, file.name), file.sum, std::nullopt,
                         /*is_catalog=*/group == kCatalogGroup.value});
  }
  return objects;
}

Result<Lack> Audit::step(ObjectStore& store, const Head& head, const std::set<Digest>& modules) {
  const std::string missing = TH_TRY(list_latest(store, head, modules));
  if (!missing.empty()) return Lack{missing, head.spans.size() - 1};
  Lack lack = TH_TRY(read_on(store, head, modules));
  lack.spares_latest = lack.span && *lack.span + 1 < head.spans.size() && !latest_needs(lack.what, head, modules);
  return lack;
}

Result<std::size_t> Audit::find_first_whole(ObjectStore& store, const Head& head, const std::string& lost) {
  for (std::size_t at = 0; at < head.spans.size(); ++at) {
    if (head.spans[at].has_lost) continue;
    const Result<Names> needs = list_needs(store, head, head.spans[at]);
    if (is_lost(needs) || contains(TH_TRY(needs), lost)) continue;
    if (TH_TRY(count_present(store, *needs)) == needs->size()) return at;
  }
  return head.spans.size();
}

Result<Names> Audit::list_needs(ObjectStore& store, const Head& head, const Span& span) {
  Names names;
  std::set<Digest> modules;
  for (const Object& file : objects_of(span, TH_TRY(read<Base>(store, name_in(kBases, span.base))), {})) {
    names.push_back(file.name);
    if (file.is_catalog) modules = TH_TRY(check(store, file));
  }
  for (std::uint64_t number = span.first_segment; number < span.end_segment; ++number) {
    names.push_back(head.segment_name(number));
    if (number < span.from_segment) modules.merge(TH_TRY(check(store, {names.back()})));
  }
  std::ranges::transform(modules, std::back_inserter(names), artifact_name);
  return names;
}

// Spans share blocks, modules, and the segments that were written while a base was copied.
bool Audit::latest_needs(const std::string& name, const Head& head, const std::set<Digest>& modules) const {
  const Span& span = head.spans.back();
  if (reading_.first_segment > span.first_segment && name == head.segment_name(reading_.first_segment - 1)) return true;
  return std::ranges::any_of(objects_of(span, latest_, modules), [&](const Object& one) { return one.name == name; });
}

Result<std::string> Audit::list_latest(ObjectStore& store, const Head& head, const std::set<Digest>& modules) {
  const Span& span = head.spans.back();
  if (std::exchange(base_, span.base) != span.base || unseen_.empty()) {
    const Result<Base> base = read<Base>(store, name_in(kBases, base_));
    if (is_lost(base)) return name_in(kBases, base_);
    latest_ = TH_TRY(base);
    unseen_ = objects_of(span, latest_, modules);
  }
  const std::uint64_t oldest = span.first_segment / kSegmentsOfAFolder;
  const std::uint64_t newest = head.segments / kSegmentsOfAFolder;
  Names names = segments_in(head, newest);
  if (oldest < newest)
    std::ranges::move(segments_in(head, oldest + steps_++ % (newest - oldest)), std::back_inserter(names));
  const std::string folder = unseen_.empty() ? "" : folder_of(unseen_.back().name);
  for (; !unseen_.empty() && folder_of(unseen_.back().name) == folder; unseen_.pop_back())
    names.push_back(unseen_.back().name);
  const std::size_t present = TH_TRY(count_present(store, names));
  return present < names.size() ? names[present] : "";
}

Result<Lack> Audit::read_on(ObjectStore& store, const Head& head, const std::set<Digest>& modules) {
  allowed_bytes_ = std::min(allowed_bytes_ + kBytesOfAStep, kBytesOfAStep);
  for (int left = kReadsOfAStep; left > 0 && allowed_bytes_ > 0; --left) {
    const std::size_t span = std::ranges::find(head.spans, reading_.base, &Span::base) - head.spans.begin();
    if (unread_.empty() && reading_.first_segment < reading_.end_segment)
      unread_.push_back({head.segment_name(reading_.first_segment++)});
    if (span < head.spans.size() && !head.spans[span].has_lost && !unread_.empty()) {
      const Result<std::set<Digest>> needed = check(store, unread_.back());
      if (is_lost(needed)) return Lack{unread_.back().name, span};
      unread_.pop_back();
      for (const Digest& hash : TH_TRY(needed)) unread_.push_back({.name = artifact_name(hash), .module = hash});
      continue;
    }
    const std::size_t next = spans_read_++ % head.spans.size();
    reading_ = head.spans[next];
    if (reading_.has_lost) continue;
    const Result<Base> base = read<Base>(store, name_in(kBases, reading_.base));
    if (is_lost(base)) return Lack{name_in(kBases, reading_.base), next};
    unread_ = objects_of(reading_, TH_TRY(base), next + 1 == head.spans.size() ? modules : std::set<Digest>());
  }
  return Lack();
}

Result<std::set<Digest>> Audit::check(ObjectStore& store, const Object& object) {
  const Bytes bytes = TH_TRY(store.get(object.name));
  allowed_bytes_ -= std::ssize(bytes);
  if ((object.module && sha256(bytes) != *object.module) || (object.sum && checksum(bytes) != *object.sum))
    return fail(Code::corrupt, "checksum", "{} is damaged", object.name);
  if (object.is_catalog) return listed_modules(TH_TRY(decode_catalog_file(bytes)));
  if (object.module || object.sum) return {};
  const Segment segment = TH_TRY(decode<Segment>(TH_TRY(unseal(object.name, bytes))));
  const auto page = std::ranges::find(segment.pages, kCatalogGroup, &LogPage::group);
  return page == segment.pages.end() ? std::set<Digest>() : deployed_modules(*page);
}

}  // namespace th::archive
