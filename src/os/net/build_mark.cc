#include "os/net/build_mark.h"

namespace th {
namespace {

std::string_view mark_of(std::string_view name) { return name.substr(std::min(name.find('+'), name.size())); }

}  // namespace

Release marked(Release release) {
  release.name += "+" TH_ENCODINGS_DIGEST;
  return release;
}

Result<> check_marks(const Release& ours, const Release& theirs) {
  if (ours.newest != theirs.newest || mark_of(ours.name) == mark_of(theirs.name)) return {};
  return fail(Code::failed, "peer_build",
              "its build {} and this one, {}, encode level {} differently. Stop all nodes to change between them",
              theirs.name, ours.name, ours.newest);
}

}  // namespace th
