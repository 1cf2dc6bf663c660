#include "archive/adoption.h"

#include "base/contains.h"
#include "cluster/routing/ask_all.h"
#include "cluster/routing/notes.h"

namespace th::archive {
namespace {

constexpr Duration kAskInterval = 1s;

// The reply has the receiver's doubt, once it has heard the sender's.
struct ShareDoubt {
  static constexpr MessageKind kKind{904, Lane::calls};
  using Reply = std::vector<Member>;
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
  context.bus.serve<ShareDoubt>([this](NodeId /*from*/, const ShareDoubt& doubt, Done<ShareDoubt::Reply> done) {
    hear_of(doubt.known_disks);
    done(known_disks_);
  });
  context.cluster.on_catalog([this] { ask_peers(); });
  ask_peers();
}

void Adoption::end_doubt() {
  if (is_in_doubt()) set_doubt({});
}

void Adoption::hear_of(const std::vector<Member>& known_disks) {
  if (!known_disks.empty() && !is_in_doubt() && !contains(known_disks, context_.replicas.self()))
    set_doubt(known_disks);
}

void Adoption::consult(Fn<void(bool)> done) {
  if (context_.env.level < 3) return done(true);
  cluster::ask_all(context_.bus, context_.cluster.catalog()->holders(kCatalogGroup), ShareDoubt{}, kAskInterval,
                   [this, done = std::move(done)](const cluster::Replies<ShareDoubt>& replies) mutable {
                     for (const auto& [node, reply] : replies) {
                       if (reply) hear_of(*reply);
                     }
                     const auto status = context_.replicas.status(kCatalogGroup);
                     if (!status) return done(false);
                     const auto answered = std::ranges::count_if(status->members.voters, [&](Member voter) {
                       const auto reply = replies.find(voter.node);
                       return context_.replicas.is_lost(voter) || (reply != replies.end() && reply->second);
                     });
                     done(2 * answered > std::ssize(status->members.voters));
                   });
}

void Adoption::ask_peers() {
  const Catalog& catalog = *context_.cluster.catalog();
  if (!is_in_doubt() || catalog.archive.empty() || context_.env.level < 3) return;
  timer_.start(kAskInterval, [this] { ask_peers(); });
  cluster::ask_all(context_.bus, catalog.current_nodes(), ShareDoubt{known_disks_}, kAskInterval,
                   [this](const cluster::Replies<ShareDoubt>& replies) {
                     const auto has_none = [](const auto& reply) { return reply.second && reply.second->empty(); };
                     if (std::ranges::any_of(replies, has_none)) end_doubt();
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
