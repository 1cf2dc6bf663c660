#include "archive/stop_marks.h"

#include "archive/standby/marks.h"
#include "base/contains.h"
#include "cluster/routing/notes.h"

namespace th::archive {
namespace {

constexpr Duration kRetryPause = 5s;  // Less than a standby waits for a sign of life.
constexpr Duration kAnswerInterval = 400ms;
constexpr const char* kNotePath = "cluster/stopped";

}  // namespace

StopMarks::StopMarks(Context context, const Adoption& adoption, Opener open)
    : context_(context),
      adoption_(adoption),
      open_(std::move(open)),
      timer_(context.env.loop),
      places_(cluster::read_note<std::vector<std::string>>(context.env.disk, kNotePath)) {
  context.cluster.on_catalog([this] { follow_catalog(); });
  if (!places_.empty()) timer_.start(0us, [this] { review(); });
  follow_catalog();
}

void StopMarks::note_running() {
  const std::string& place = context_.cluster.catalog()->archive;
  if (place.empty() || adoption_.is_in_doubt() || contains(places_, place)) return;
  places_.push_back(place);
  save();
}

void StopMarks::forget(const std::string& place) {
  stopped_here_.erase(place);
  if (std::erase(places_, place) > 0) save();
}

void StopMarks::save() {
  if (std::exchange(is_saving_, true)) return;
  const auto write = [&disk = context_.env.disk, places = places_] {
    cluster::write_note(disk, kNotePath, places);
    return places;
  };
  offload(context_.env, Pool::storage, write, [this](const std::vector<std::string>& saved) {
    is_saving_ = false;
    if (saved != places_) save();
  });
}

void StopMarks::follow_catalog() {
  const Catalog& catalog = *context_.cluster.catalog();
  if (!catalog.archive.empty() && contains(catalog.holders(kCatalogGroup), context_.env.self)) note_running();
  for (const std::string& place : std::vector(places_)) {
    if (place == catalog.archive && !adoption_.is_in_doubt()) continue;
    // A copy owes its original's archive nothing.
    if (adoption_.is_in_doubt() || !open_(place)) {
      forget(place);
    } else if (!timer_.pending()) {
      timer_.start(kRetryPause, [this] { review(); });
    }
  }
}

// An archive is often stopped because it is away. So this goes on until the mark is there, or the place is started
// again or is another's.
void StopMarks::review() {
  const auto is_owed = [this](const std::string& place) { return place != context_.cluster.catalog()->archive; };
  if (std::ranges::none_of(places_, is_owed)) return;
  const bool has_leader = static_cast<bool>(context_.replicas.hint(kCatalogGroup).leader);
  timer_.start(has_leader || !stopped_here_.empty() ? kRetryPause : kAnswerInterval, [this] { review(); });
  for (const std::string& place : std::vector(places_)) {
    if (!is_owed(place) || busy_.contains(place)) continue;
    settle(place, stopped_here_.contains(place) || context_.replicas.leads(kCatalogGroup), [](const Result<>&) {});
  }
}

void StopMarks::leave(const std::string& place, Done<> tried) {
  if (!contains(places_, place) || place == context_.cluster.catalog()->archive) return tried({});
  stopped_here_.insert(place);
  settle(place, /*may_write=*/true, std::move(tried));
}

void StopMarks::settle(const std::string& place, bool may_write, Done<> tried) {
  const Result<Place> opened = open_(place);
  if (!opened) return tried(std::unexpected(opened.error()));
  const auto work = [own = context_.cluster.catalog()->cluster, epoch = context_.bus.epochs().now(),
                     may_write](ObjectStore& store) -> Result<> {
    const Label label = TH_TRY(read_own_label(store, own));
    if (is_marked_as_stopped(store, label.id)) return {};
    if (may_write) return write(store, kStoppedName, Stopped{label.id, epoch});
    return fail(Code::not_found, "unmarked", "the catalog's leader has yet to mark it");
  };
  busy_.insert(place);
  opened->run(context_.env, work, [this, place, tried = std::move(tried)](const Result<>& marked) mutable {
    busy_.erase(place);
    const bool is_settled = marked || marked.error().code == Code::conflict;
    if (is_settled && place != context_.cluster.catalog()->archive) forget(place);
    tried(marked);
  });
}

void StopMarks::answer_inquiry(const std::string& place) {
  if (context_.env.loop.now() < answer_at_ || busy_.contains(place)) return;
  answer_at_ = context_.env.loop.now() + kAnswerInterval;
  const Result<Place> opened = open_(place);
  if (!opened) return;
  busy_.insert(place);
  opened->run(
      context_.env,
      [own = context_.cluster.catalog()->cluster](ObjectStore& store) { return archive::answer_inquiry(store, own); },
      [this, place](const Result<>& /*it is tried again*/) { busy_.erase(place); });
}

}  // namespace th::archive
