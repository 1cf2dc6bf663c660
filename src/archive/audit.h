#pragma once

#include <set>

#include "archive/format.h"
#include "catalog/catalog.h"

namespace th::archive {

std::set<Digest> listed_modules(const Catalog& catalog);
// The catalog may list them no longer, but a restore to their time needs them.
std::set<Digest> deployed_modules(const LogPage& of_catalog);

// An object that is missing or damaged.
struct Lack {
  std::string what;                 // Empty if all is well.
  std::optional<std::size_t> span;  // The place of one that needs it.
  bool spares_latest = false;       // The last span does without it.
  std::size_t first_whole = 0;      // The spans before this place lack something too.
};

// Looks whether the store still has what restores need. A step's cost does not grow with the archive: it lists the
// newest segments and one more folder each of the latest span's logs and base, and reads the next few objects of a pass
// through all spans. Steps block, and must not overlap.
class Audit {
 public:
  // The pass begins at a random span, so that writers who do not last see all of them.
  explicit Audit(std::uint64_t seed) : spans_read_(seed) {}

  // `head` is growing, and was the last to be stored.
  Result<Lack> step(ObjectStore& store, const Head& head, const std::set<Digest>& modules);
  // After a loss, which seldom comes alone: the place of the first span that is not known to lack anything, does not
  // need the `lost` object, and has all its files. The number of spans if there is none.
  Result<std::size_t> find_first_whole(ObjectStore& store, const Head& head, const std::string& lost);

 private:
  // A file of a base, a module, or else a segment.
  struct Object {
    std::string name;
    std::optional<std::uint64_t> sum;
    std::optional<Digest> module;
    bool is_catalog = false;
  };

  Result<std::string> list_latest(ObjectStore& store, const Head& head, const std::set<Digest>& modules);
  Result<Lack> read_on(ObjectStore& store, const Head& head, const std::set<Digest>& modules);
  bool latest_needs(const std::string& name, const Head& head, const std::set<Digest>& modules) const;
  // Returns the modules that the object names, which a restore that uses it may need.
  Result<std::set<Digest>> check(ObjectStore& store, const Object& object);
  // Those that a restore to the span's first time reads, and its later segments.
  Result<std::vector<std::string>> list_needs(ObjectStore& store, const Head& head, const Span& span);
  static std::vector<Object> objects_of(const Span& span, const Base& base, const std::set<Digest>& modules);

  Epoch base_;
  Base latest_;
  std::vector<Object> unseen_;  // Of that base, which this pass of listing has yet to look for.
  std::uint64_t steps_ = 0;

  std::uint64_t spans_read_;
  Span reading_;  // Its `first_segment` is the next to read.
  std::vector<Object> unread_;
  std::int64_t allowed_bytes_ = 0;
};

}  // namespace th::archive
