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

std::optional<Look> Handover::last_look() const {
  if (!looked_at_) return std::nullopt;
  return Look{label_, is_asked_ ? 0us : Duration(context_.env.loop.now() - *looked_at_)};
}

// A standby that cannot call this cluster takes a long silence for death, so the answer to its mark takes only this
// request and one more.
void Handover::look(std::uint64_t label) {
  // Nothing if the store has failed.
  const auto is_asked = [label](ObjectStore& store) -> Result<std::optional<bool>> {
    const Result<Successor> found = read<Successor>(store, kSuccessorName);
    if (!found && found.error().code != Code::not_found) return std::optional<bool>();
    return std::optional(found && found->label == label);
  };
  Loop& loop = context_.env.loop;
  label_ = label;
  connection_->run(is_asked, [this, label, &loop, next = loop.now() + kLookInterval](std::optional<bool> asked) {
    if (asked.has_value()) looked_at_ = loop.now();
    is_asked_ = asked.value_or(false);
    if (!is_asked_) {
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
