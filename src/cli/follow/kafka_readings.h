#pragma once

#include <absl/functional/function_ref.h>

#include "cli/follow/follower.h"

namespace th::follow {

// How far a table's sources have read one topic. A source that begins anew needs that to tell a tombstone which the
// table has had from one which it lacks. It goes by the messages' times, since offsets mean nothing in a topic that has
// been made again. The options of a source's record pass it on to its mark, and those to the next source.
class Readings {
 public:
  // The latest time of a message that a feed has read, or zero if that is not known.
  using NewestOf = absl::FunctionRef<std::int64_t(const FeedState&)>;

  // The readings that preceded this follower's source.
  static Result<Readings> before(Follower& follower, std::string topic, NewestOf newest_ms_of);
  // Adds a feed of the topic. It counts only if it has caught up.
  void add(const FeedState& feed, NewestOf newest_ms_of);

  bool include(std::int64_t message_ms) const { return message_ms > 0 && message_ms <= until_ms_; }
  // For the record or the mark of the source with this name.
  load::Query entries(std::string_view source) const;

 private:
  std::string topic_;
  std::int64_t until_ms_ = 0;
};

inline std::string default_source_of(std::string_view topic) { return fmt::format("kafka:{}", topic); }

}  // namespace th::follow
