#include "cluster/membership/level_keeper.h"

#include "base/log.h"
#include "cluster/routing/notes.h"

namespace th::cluster {
namespace {

// It holds the level alone, for ever. If it is lost, the copy of the catalog and the peers tell the level again.
constexpr const char* kPath = "cluster/level";
constexpr Duration kRetryGap = 1s;

}  // namespace

Result<> load_level(Env& env) {
  const auto marked = read_note<Level>(env.disk, kPath);
  env.level = std::max(marked, kFirstLevel);
  // The node may have stopped between storing the catalog and the mark.
  const std::optional<Catalog> copy = read_catalog(env.disk, "catalog").value_or(std::nullopt);
  const Level level = std::max(marked, copy ? copy->level : 0);
  env.network.set_level(level);
  return check_level(env.release, std::max(level, env.release.oldest), "the data folder");
}

LevelKeeper::LevelKeeper(Context context) : context_(context), retry_(context.env.loop) {
  context.catalog.on_change([this] { follow(); });
}

void LevelKeeper::follow() {
  Env& env = context_.env;
  // A rescue can take the catalog back, and a node keeps what it may have written.
  const Level level = std::max<Level>(context_.catalog->level, env.level);
  if (const Result<> fits = check_level(env.release, std::max(level, env.release.oldest), "the cluster"); !fits)
    return env.halt(fits.error());
  if (level == env.level) return env.network.set_level(level);
  if (std::exchange(storing_, true)) return;
  const auto mark = [&disk = env.disk, level]() -> Result<> {
    TH_TRY(disk.make_folder("cluster"));
    return write_sealed(disk, kPath, kNoteFormat, encode(level));
  };
  offload(env, Pool::request, mark, [this, level](const Result<>& stored) {
    storing_ = false;
    if (!stored) {
      log::warn("cannot store {}: {}", kPath, stored.error().detail);
      return retry_.start(kRetryGap, [this] { follow(); });
    }
    log::info("working at level {}", level);
    context_.env.level = level;
    follow();
  });
}

}  // namespace th::cluster
