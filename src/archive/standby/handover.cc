#include "archive/standby/handover.h"

#include "base/log.h"

namespace th::archive {
namespace {

constexpr Duration kLookInterval = 1s;

Result<std::optional<Successor>> find_successor(ObjectStore& store, ClusterId own) {
  const Result<Successor> found = read<Successor>(store, kSuccessorName);
  if (!found || found->label != TH_TRY(read_own_label(store, own)).id) return std::nullopt;
  return *found;
}

}  // namespace

Handover::Handover(Context context, Place place)
    : context_(context),
      connection_(std::make_shared<Connection>(context.env, std::move(place))),
      sender_(context, connection_) {
  look();
}

void Handover::look() {
  connection_->run(
      [own = context_.cluster.catalog()->cluster](ObjectStore& store) { return find_successor(store, own); },
      [this](std::optional<Successor> found) {
        if (!found) return void(context_.env.loop.start_timer(kLookInterval, connection_->guard([this] { look(); })));
        log::warn("the standby of this cluster is being promoted, so this one refuses all work from now on");
        context_.cluster.change(HandOver{},
                                connection_->guard([this, label = found->label](const Result<Unheard>& changed) {
                                  changed ? seal(label) : connection_->end(changed.error());
                                }));
      });
}

// Nodes that have not heard may still send writes and results. The answers bring the epochs of the groups' leaders.
void Handover::seal(std::uint64_t label) {
  const auto step = [](GroupId group) { return leap(group, 0, step_count::kSealed - 1, step_count::kSealed); };
  sender_.send(for_all_groups(*context_.cluster.catalog(), step),
               [this, label](const StepSender::Counts& /*all are sealed*/) {
                 const HandedOver mark{label, context_.bus.epochs().now()};
                 connection_->run([mark](ObjectStore& store) { return write(store, kHandedOverName, mark); }, [] {});
               });
}

}  // namespace th::archive
