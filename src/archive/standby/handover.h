#pragma once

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

 private:
  void look(std::uint64_t label);
  void seal(std::uint64_t label);

  Context context_;
  std::shared_ptr<Connection> connection_;
  StepSender sender_;
};

}  // namespace th::archive
