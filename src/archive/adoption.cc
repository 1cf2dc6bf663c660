#include "archive/adoption.h"

#include "base/contains.h"
#include "cluster/routing/ask_all.h"
#include "cluster/routing/notes.h"

namespace th::archive {
namespace {

constexpr Duration kAskInterval = 1s;

// The reply says whether the receiver ends the doubt.
struct ShareDoubt {
  static constexpr MessageKind kKind{904, Lane::calls};
  using Reply = bool;
  std::vector<Member> known_disks;
};

}  // namespace

Adoption::Adoption(Context context) : context_(context), timer_(context.env.loop) {
  const Result<std::vector<std::string>> names = context.env.disk.list("");
  if (!names || contains(*names, kAdoptionMark)) {
    known_disks_ = cluster::read_note<std::vector<Member>>(context.env.disk, kAdoptionMark);
    if (known_disks_.empty()) {
      for (const auto& [id, node] : context.cluster.catalog()->nodes) known_disks_.push_back({id, node.incarnation});
      cluster::write_note(context.env.disk, kAdoptionMark, known_disks_);
    }
  }
  context.bus.serve<ShareDoubt>([this](NodeId /*from*/, ShareDoubt doubt, Done<bool> done) {
    if (!is_in_doubt() && !contains(doubt.known_disks, context_.replicas.self()))
      set_doubt(std::move(doubt.known_disks));
    done(!is_in_doubt());
  });
  context.cluster.on_catalog([this] { ask_peers(); });
  ask_peers();
}

void Adoption::end_doubt() {
  if (is_in_doubt()) set_doubt({});
}

void Adoption::ask_peers() {
  const Catalog& catalog = *context_.cluster.catalog();
  if (!is_in_doubt() || catalog.archive.empty() || context_.env.level < 3) return;
  timer_.start(kAskInterval, [this] { ask_peers(); });
  cluster::ask_all(context_.bus, catalog.current_nodes(), ShareDoubt{known_disks_}, kAskInterval,
                   [this](const cluster::Replies<ShareDoubt>& replies) {
                     if (std::ranges::any_of(replies, [](const auto& reply) { return reply.second == true; }))
                       end_doubt();
                   });
}

void Adoption::set_doubt(std::vector<Member> known_disks) {
  known_disks_ = std::move(known_disks);
  store_mark();
  timer_.start(kAskInterval, [this] { ask_peers(); });
}

void Adoption::store_mark() {
  if (std::exchange(is_storing_, true)) return;
  offload(
      context_.env, Pool::storage,
      [&disk = context_.env.disk, disks = known_disks_] {
        if (!disks.empty()) {
          cluster::write_note(disk, kAdoptionMark, disks);
        } else if (!disk.remove(kAdoptionMark) || !disk.sync_folder("")) {
          log::warn("cannot remove the file {}, so the archive may pause again after a restart", kAdoptionMark);
        }
        return disks;
      },
      [this](const std::vector<Member>& stored) {
        is_storing_ = false;
        if (stored != known_disks_) store_mark();
      });
}

}  // namespace th::archive
