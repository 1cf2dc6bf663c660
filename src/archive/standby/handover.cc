#include "archive/standby/handover.h"

#include "base/log.h"

namespace th::archive {
namespace {

constexpr Duration kLookInterval = 1s;

}  // namespace

Handover::Handover(Context context, Place place)
    : context_(context),
      connection_(std::make_shared<Connection>(context.env, std::move(place))),
      sender_(context, connection_) {
  connection_->run(
      [own = context.cluster.catalog()->cluster](ObjectStore& store) { return read_own_label(store, own); },
      [this](const Label& label) { look(label.id); });
}

// The standby takes a long silence for death, so the answer to its mark takes only this request and one more.
void Handover::look(std::uint64_t label) {
  const auto is_asked = [label](ObjectStore& store) -> Result<bool> {
    const Result<Successor> found = read<Successor>(store, kSuccessorName);
    return found && found->label == label;
  };
  Loop& loop = context_.env.loop;
  connection_->run(is_asked, [this, label, &loop, next = loop.now() + kLookInterval](bool asked) {
    if (!asked) {
      loop.start_timer(std::max<Duration>(next - loop.now(), 0us), connection_->guard([this, label] { look(label); }));
      return;
    }
    log::warn("the standby of this cluster is being promoted, so this one refuses all work from now on");
    context_.cluster.change(HandOver{}, connection_->guard([this, label](const Result<Unheard>& changed) {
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
