#pragma once

#include "archive/standby/stretch.h"

namespace th::archive {

// Says when a standby may stop following. It goes only by what has been read and applied, so a slow link, a long
// backlog or a new fill costs time and nothing else.
//
// The standby first catches up with what the archive had when the promotion was asked for. Only then is the primary
// asked to hand over. After that it follows to the primary's last write, unless for a long time the head has stayed the
// same and the primary has answered no call, so that it must be dead or cut off from all.
class Promotion {
 public:
  enum class Step : std::uint8_t { read_on, ask_primary, end, end_with_all };

  // One reading, which began and ended at these times. `is_asked` is as of its beginning.
  void note_head(const Stretch& stretch, Instant began, Instant ended, bool is_asked);
  void note_mark(Instant now) { silence_ = {now}; }
  void note_life(Instant now) { unheard_ = {now}; }
  // The standby has applied that stretch, and has this catalog of the primary's. An error says what it waits for.
  Result<Step> next(const Stretch& stretch, const Catalog& primary, bool awaits_primary) const;

 private:
  // Counts only the time in which the standby kept looking, not that of its own pauses and outages.
  struct Watch {
    Instant until;
    Duration length{};
    void extend(Instant now);
  };

  Duration silence_of_the_dead() const;

  std::optional<Epoch> goal_;
  std::optional<Watch> silence_;  // Of the head, since the mark.
  std::optional<Watch> unheard_;  // Since the primary last answered a call.
  Epoch written_;
  Instant written_by_;  // The head has stayed the same from then,
  Instant same_until_;  // up to here.
  Duration longest_pause_{};
  Instant paused_at_;
};

}  // namespace th::archive
