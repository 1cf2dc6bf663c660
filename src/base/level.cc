#include "base/level.h"

namespace th {

const Release& this_release() {
  static const Release kThis{.name = TH_VERSION, .oldest = 3, .newest = 4};
  return kThis;
}

Result<> check_level(const Release& program, Level level, std::string_view what) {
  if (level > program.newest) {
    return fail(Code::conflict, kOtherLevel,
                "this program is too old: release {} works up to level {}, and an upgrade has taken {} to level {}. "
                "That cannot be undone, so install the newer release",
                program.name, program.newest, what, level);
  }
  if (level >= program.oldest) return {};
  return fail(Code::conflict, kOtherLevel,
              "this program is too new: release {} works from level {} on, and {} is at level {}. Upgrade to the "
              "releases in between first and finish each upgrade, or stop every node before you start this one",
              program.name, program.oldest, what, level);
}

Result<> check_readable(Level level, std::string_view what) {
  return check_level(this_release(), std::max(level, this_release().oldest), what);
}

}  // namespace th
