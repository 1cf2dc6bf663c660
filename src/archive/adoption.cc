#include "archive/adoption.h"

#include "base/log.h"
#include "cluster/routing/ask_all.h"

namespace th::archive {
namespace {

constexpr Duration kAskInterval = 1s;

// From level 3 on.
struct AskDoubt {
  static constexpr MessageKind kKind{904, Lane::calls};
  using Reply = bool;
};

bool may_exist(FileSystem& disk, const char* mark) {
  const auto file = disk.open(mark, FileSystem::Mode::read);
  return file || file.error().code != Code::not_found;
}

Result<> remove_marks(FileSystem& disk) {
  TH_TRY(disk.remove(kAdoptionMark));
  TH_TRY(disk.remove(kNewcomerMark));
  TH_TRY(disk.sync_folder("cluster"));
  return disk.sync_folder("");
}

Result<> mark_as_new(FileSystem& disk) {
  TH_TRY(disk.make_folder("cluster"));
  return write_file(disk, kNewcomerMark, "");
}

}  // namespace

Adoption::Adoption(Context context) : context_(context), timer_(context.env.loop) {
  is_adopted_ = may_exist(context.env.disk, kAdoptionMark);
  is_new_ = may_exist(context.env.disk, kNewcomerMark);
  if (!is_new_ && !context.cluster.catalog()->cluster) {
    is_new_ = true;
    if (const Result<> marked = mark_as_new(context.env.disk); !marked) context.env.halt(marked.error());
  }
  context.bus.serve<AskDoubt>(
      [this](NodeId /*from*/, AskDoubt /*request*/, Done<bool> done) { done(is_adopted_ || is_new_); });
  context.cluster.on_catalog([this] { ask_peers(); });
  ask_peers();
}

void Adoption::end_doubt() {
  if (!is_adopted_ && !is_new_) return;
  is_adopted_ = is_new_ = false;
  offload(
      context_.env, Pool::storage, [&disk = context_.env.disk] { return remove_marks(disk); },
      [](const Result<>& removed) {
        if (!removed) log::warn("the archive may pause again after a restart: {}", removed.error().detail);
      });
}

void Adoption::ask_peers() {
  const Catalog& catalog = *context_.cluster.catalog();
  if (!(is_adopted_ || is_new_) || catalog.archive.empty()) return;
  timer_.start(kAskInterval, [this] { ask_peers(); });
  if (context_.env.level < 3) return;
  cluster::ask_all(context_.bus, catalog.current_nodes(), AskDoubt{}, kAskInterval,
                   [this](const cluster::Replies<AskDoubt>& replies) {
                     const auto has_none = [](const auto& reply) { return reply.second && !*reply.second; };
                     if (std::ranges::any_of(replies, has_none)) end_doubt();
                   });
}

}  // namespace th::archive
