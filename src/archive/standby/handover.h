#pragma once

#include "archive/standby/primary_calls.h"
#include "archive/standby/steps.h"

namespace th::archive {

// The primary's side of a promotion. It looks for a standby's mark in the archive. Once that is there, it closes the
// catalog and every group for good, and then says in the archive at which epoch that was so. It lives as long as one
// Writer, and any may do it all again. Loop thread only.
class Handover {
 public:
  Handover(Context context, Place place);
  ~Handover() { connection_->end({}); }

  bool has_failed() const { return connection_->ending().has_value(); }
  // Nothing until the archive has answered one.
  std::optional<Look> last_look() const;

 private:
  void look(std::uint64_t label);
  void seal(std::uint64_t label);

  Context context_;
  std::shared_ptr<Connection> connection_;
  StepSender sender_;
  std::uint64_t label_ = 0;
  std::optional<Instant> looked_at_;
  bool is_asked_ = false;
};

}  // namespace th::archive
