#pragma once

// The objects of an archive, and their names. docs/internals/formats/archive.md describes them.

#include <map>

#include "base/codec.h"
#include "base/hash.h"
#include "env/object_store.h"
#include "replica/log_page.h"
#include "replica/state_machine.h"

namespace th::archive {

// An epoch up to which every group's log has been read, and the time of day that it stands for.
struct Point {
  Epoch epoch;
  std::int64_t time_us = 0;
};

// Says whose the archive is. Nodes write nowhere else than beside it.
struct Label {
  ClusterId cluster;
  std::uint64_t id = 0;  // Random.

  // Before every epoch. It differs between archives, since a keeper may stand still while it removes a first era, and
  // go on once another archive has begun in that place. Those that release 0.7.0 began have era 0 instead.
  Epoch first_era() const { return Epoch(1 + id % 1'000'000); }
  bool operator==(const Label&) const = default;
};

// Every group's state, each of another moment. The logs bring them to a common one.
struct Base {
  // The span that was growing when it was begun, and the writer of that one's last segment.
  struct Forerunner {
    Epoch base;
    Epoch writer;
    bool operator==(const Forerunner&) const = default;
  };

  std::vector<Checkpoint> groups;  // By GroupId.
  Since<4, Forerunner> follows;
};

// What the logs gained in one round of reading.
struct Segment {
  std::vector<LogPage> pages;
  std::optional<Point> point;  // If the round reached its epoch in every group.
  Since<3, bool> is_undated;   // The point's time is a guess. Such a point always gets a segment.
};

// The times that one base can be restored to.
struct Span {
  Epoch base;
  Epoch era;  // Of its blocks.
  std::uint64_t first_segment = 0;
  std::uint64_t from_segment = 0;  // The first after `from`.
  std::uint64_t end_segment = 0;
  Point from;
  Point until;
  std::uint64_t base_bytes = 0;
  std::uint64_t log_bytes = 0;  // Of the segments since `from`.
  bool has_lost = false;        // One of its objects, which has been reported.
};

// Something that the archive no longer had, or times that it will never have.
struct Loss {
  std::string what;
  std::int64_t found_us = 0;
};

// Names all that the archive holds. It is written after what it names. One head serves all times, so a new
// field would keep an earlier release from restoring those before an upgrade.
struct Head {
  Epoch written;  // Of several heads, the latest counts.
  std::vector<Span> spans;
  bool growing = false;  // Whether the logs go on from the last span without a gap.
  std::uint64_t segments = 0;
  std::map<std::uint64_t, Epoch> writers;       // By the first segment that each wrote.
  std::vector<std::optional<LogIndex>> logged;  // By GroupId: how far the segments go.
  std::string release;                          // Of its writer.
  std::vector<Member> lost;                     // The logs are only continued while these stay the same.
  std::optional<Loss> loss;                     // The latest.
  std::int64_t written_us = 0;
  std::vector<std::uint64_t> sums;  // By GroupId: the LogPage::sum of the entry in `logged`, or zero.

  std::string segment_name(std::uint64_t number) const;
};

// A standby asks the primary to hand over.
struct Successor {
  std::uint64_t label = 0;  // The archive's id.
  ClusterId cluster;
};

// The primary's answer: it has acknowledged nothing after this epoch, and never will.
struct HandedOver {
  std::uint64_t label = 0;
  Epoch epoch;
};

// The primary has stopped the archive, and goes on without it. A later head voids this.
struct Stopped {
  std::uint64_t label = 0;
  Epoch epoch;
};

// A standby asks whether the cluster runs on without the archive, whose latest head is this.
struct Inquiry {
  std::uint64_t label = 0;
  Epoch head;
};

inline constexpr const char* kInquiryName = "inquiry";
inline constexpr const char* kStoppedName = "stopped";
inline constexpr const char* kClaims = "claims";  // A Successor of each standby that is about to ask.
inline constexpr const char* kSuccessorName = "successor";
inline constexpr const char* kHandedOverName = "handed-over";
inline constexpr const char* kLabelName = "label";
inline constexpr const char* kSpareLabelName = "spare-label";
// What lies in these is named by the epoch at which it was begun: that of a writer, a base or an era.
inline constexpr const char* kHeads = "heads";
inline constexpr const char* kLogs = "logs";
inline constexpr const char* kBases = "bases";
inline constexpr const char* kBlocks = "blocks";

// Segments lie in numbered folders of this many, which S3 lists in one answer.
inline constexpr std::uint64_t kSegmentsOfAFolder = 1000;

std::string name_in(std::string_view folder, Epoch epoch);
std::string artifact_name(const Digest& artifact);

// A format number and a checksum, which also covers the name.
Bytes seal(const std::string& name, std::string_view content);
Result<std::string_view> unseal(const std::string& name, std::string_view sealed);

// All that follow block.

template <class Object>
Result<> write(ObjectStore& store, const std::string& name, const Object& object) {
  return store.put(name, seal(name, encode(object)));
}

template <class Object>
Result<Object> read(ObjectStore& store, const std::string& name) {
  const Bytes sealed = TH_TRY(store.get(name));
  return decode<Object>(TH_TRY(unseal(name, sealed)));
}

// Reads segments in order. A day has 86,400, so the store may read ahead.
class SegmentReader {
 public:
  SegmentReader(ObjectStore& store, std::span<const std::string> names)
      : name_(names.begin()), next_(store.get_in_order({names.begin(), names.end()})) {}

  // Once for each name.
  Result<Segment> next();

 private:
  std::span<const std::string>::iterator name_;
  Fn<Result<Bytes>()> next_;
};

template <class Object>
bool is_lost(const Result<Object>& object) {
  return !object && (object.error().code == Code::not_found || object.error().code == Code::corrupt);
}

// Nothing unless the archive with this id has that mark.
template <class Mark>
Result<std::optional<Mark>> read_mark(ObjectStore& store, const std::string& name, std::uint64_t label) {
  const Result<Mark> mark = read<Mark>(store, name);
  if (!mark && mark.error().code != Code::not_found) return std::unexpected(mark.error());
  return mark && mark->label == label ? std::optional(*mark) : std::nullopt;
}

// How many of the objects come before the first that is missing. It lists the folder of each run of them once.
Result<std::size_t> count_present(ObjectStore& store, const std::vector<std::string>& names);
// Stores it under this name, or under a later one that no repeated request can take back, and gives that name. It
// removes all earlier ones.
Result<Epoch> write_head(ObjectStore& store, Epoch name, const Head& head);
// An empty head if none has been written.
Result<Head> read_head(ObjectStore& store);
// Labels an empty store as this cluster's archive. One that is so already is a success.
Result<> claim(ObjectStore& store, Label label);
// Damage to the header of an encrypted label looks like a wrong key.
bool is_unreadable(const Result<Label>& label);
// The spare stands in for a damaged label, but never for a missing one.
Result<Label> read_label(ObjectStore& store);
Result<Label> read_own_label(ObjectStore& store, ClusterId cluster);
// Whether the name is a number below this one.
bool is_before(const std::string& name, std::uint64_t first_kept);
// Removes all in the folder whose name is a number below this one. If it has found any, `check` must pass first.
Result<> remove_before(ObjectStore& store, const std::string& folder, std::uint64_t first_kept,
                       Fn<Result<>()> check = nullptr);

}  // namespace th::archive
