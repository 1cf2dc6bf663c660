#include "archive/format.h"

#include <absl/strings/numbers.h>

#include "base/stored.h"

namespace th::archive {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr int kMostNamesOfAHead = 16;  // In one round.

struct Sealed {
  std::uint32_t format = 0;
  std::uint64_t sum = 0;
  std::string_view content;
};

Result<Head> latest_head(ObjectStore& store) {
  Head latest;
  for (const std::string& name : TH_TRY(store.list(kHeads))) {
    if (std::uint64_t writer = 0; !absl::SimpleAtoi(name, &writer)) continue;  // NFS keeps replaced files for a while.
    Head head = TH_TRY(read<Head>(store, fmt::format("{}/{}", kHeads, name)));
    if (head.written > latest.written) latest = std::move(head);
  }
  return latest;
}

}  // namespace

std::string Head::segment_name(std::uint64_t number) const {
  const auto later = writers.upper_bound(number);
  const Epoch writer = later == writers.begin() ? Epoch() : std::prev(later)->second;
  return fmt::format("{}/{}/{}", name_in(kLogs, writer), number / kSegmentsOfAFolder, number);
}

std::string name_in(std::string_view folder, Epoch epoch) { return fmt::format("{}/{}", folder, epoch); }

std::string artifact_name(const Digest& artifact) { return fmt::format("artifacts/{}.wasm", to_hex(artifact)); }

Bytes seal(const std::string& name, std::string_view content) {
  return encode(Sealed{kFormat, checksum(content, checksum(name, kFormat)), content});
}

Result<std::string_view> unseal(const std::string& name, std::string_view sealed) {
  const Result<Sealed> parts = decode<Sealed>(sealed);
  if (!parts || parts->sum != checksum(parts->content, checksum(name, parts->format)))
    return fail(Code::corrupt, "checksum", "{} is damaged", name);
  TH_TRY(check_format(parts->format, kFormat, name));
  return parts->content;
}

Result<Segment> SegmentReader::next() {
  const std::string& name = *name_++;
  const Bytes sealed = TH_TRY(next_());
  return decode<Segment>(TH_TRY(unseal(name, sealed)));
}

Result<std::size_t> count_present(ObjectStore& store, const std::vector<std::string>& names) {
  std::string folder;
  std::vector<std::string> present;
  for (std::size_t at = 0; at < names.size(); ++at) {
    if (std::exchange(folder, folder_of(names[at])) != folder) present = TH_TRY(store.list(folder));
    if (!std::ranges::binary_search(present, names[at].substr(folder.size() + 1))) return at;
  }
  return names.size();
}

Result<Epoch> write_head(ObjectStore& store, Epoch name, const Head& head) {
  for (int tries = 0; tries < kMostNamesOfAHead; ++tries, name = name.next()) {
    const std::string path = name_in(kHeads, name);
    if (!TH_TRY(store.replace(path, seal(path, encode(head))))) continue;
    TH_TRY(remove_before(store, kHeads, name.value));
    return name;
  }
  return fail(Code::io, "s3", "each request to store the archive's head had to be repeated");
}

// A writer may remove an earlier head between the list and the read.
Result<Head> read_head(ObjectStore& store) {
  Result<Head> head = latest_head(store);
  return head || head.error().code != Code::not_found ? head : latest_head(store);
}

bool is_unreadable(const Result<Label>& label) {
  return !label && (label.error().code == Code::corrupt || label.error().reason == "wrong_key");
}

Result<Label> read_label(ObjectStore& store) {
  Result<Label> label = read<Label>(store, kLabelName);
  if (!is_unreadable(label)) return label;
  if (Result<Label> spare = read<Label>(store, kSpareLabelName)) return spare;
  return label;
}

Result<Label> read_own_label(ObjectStore& store, ClusterId cluster) {
  const Label label = TH_TRY(read_label(store));
  if (label.cluster == cluster) return label;
  return fail(Code::conflict, "not_empty", "it is the archive of another cluster");
}

Result<> claim(ObjectStore& store, Label label) {
  TH_TRY(store.create());
  const std::vector<std::string> names = TH_TRY(store.list(""));
  if (names.empty()) return write(store, kLabelName, label);
  const Result<Label> own = read_own_label(store, label.cluster);
  if (own) return {};
  // A start that was refused because the nodes' keys differed has left its label.
  if (own.error().code == Code::bad_request && names.size() == 1) return write(store, kLabelName, label);
  if (own.error().code != Code::not_found) return std::unexpected(own.error());
  return fail(Code::conflict, "not_empty", "it holds other files, and an archive needs a new or empty folder");
}

bool is_before(const std::string& name, std::uint64_t first_kept) {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(name, &number) && number < first_kept;
}

Result<> remove_before(ObjectStore& store, const std::string& folder, std::uint64_t first_kept, Fn<Result<>()> check) {
  std::vector<std::string> names = TH_TRY(store.list(folder));
  std::erase_if(names, [&](const std::string& name) { return !is_before(name, first_kept); });
  if (check && !names.empty()) TH_TRY(check());
  for (const std::string& name : names) TH_TRY(store.remove(fmt::format("{}/{}", folder, name)));
  return {};
}

}  // namespace th::archive
