#pragma once

#include <set>

#include "archive/adoption.h"
#include "archive/place.h"

namespace th::archive {

// Says in an archive that its cluster runs on without it, for a standby would take the silence for death. Loop thread
// only.
//
// Each holder of the catalog notes the place on its disk for as long as the archive runs. So a mark is owed wherever a
// note names another place than the catalog does, whichever nodes fail around the stop.
class StopMarks {
 public:
  using Opener = Fn<Result<Place>(const std::string& place)>;

  StopMarks(Context context, const Adoption& adoption, Opener open);

  // Before this node asks for the stop.
  void note_running();
  // After the stop. If this try fails, this node and the catalog's leader keep trying.
  void leave(const std::string& place, Done<> tried);
  // For the keeper of a paused archive, often. It may be a copy, so it writes only if a standby has asked.
  void answer_inquiry(const std::string& place);

 private:
  void follow_catalog();
  void review();
  void settle(const std::string& place, bool may_write, Done<> tried);
  void forget(const std::string& place);
  void save();

  Context context_;
  const Adoption& adoption_;
  Opener open_;
  Timer timer_;
  std::vector<std::string> places_;     // The disk follows it.
  std::set<std::string> stopped_here_;  // By a command that this node took.
  std::set<std::string> busy_;
  Instant answer_at_;
  bool is_saving_ = false;
};

}  // namespace th::archive
