#include "shard/sums/menu_file.h"

#include "base/codec.h"
#include "base/limits.h"

namespace th::sums {
namespace {

constexpr const char* kFolder = "menu";  // It also has what a write that was cut short has left.
constexpr const char* kPath = "menu/menu.derived";
constexpr std::uint32_t kFormat = 1;
constexpr Duration kSaveAfter = 1s;

struct StoredMenu {
  std::uint64_t number = 0;
  Epoch purged;
  std::vector<MenuItem> items;
  std::vector<Watched> watched;
};

template <class Part>
std::vector<std::shared_ptr<const Part>> share(std::vector<Part> parts) {
  std::vector<std::shared_ptr<const Part>> shared;
  shared.reserve(parts.size());
  for (Part& part : parts) shared.push_back(std::make_shared<const Part>(std::move(part)));
  return shared;
}

Result<> write(FileSystem& disk, const Menu& menu, Epoch purged, Epoch horizon) {
  StoredMenu stored{menu.edition().number, purged};
  for (const Menu::Item& item : menu.items()) {
    if (item->asked > horizon) stored.items.push_back(*item);
  }
  for (const Menu::Keys& keys : menu.watched()) {
    if (keys->audited > horizon) stored.watched.push_back(*keys);
  }
  // After a restart, the copy of any node that has kept running is then the later one.
  if (stored.items.size() + stored.watched.size() < menu.hashes().size()) --stored.number;
  TH_TRY(disk.make_folder(kFolder));
  return write_sealed(disk, kPath, kFormat, encode(stored));
}

Result<> remove(FileSystem& disk) {
  TH_TRY(disk.remove(kFolder));
  return disk.sync_folder("");
}

}  // namespace

std::shared_ptr<const Menu> MenuFile::read() {
  StoredMenu stored =
      decode<StoredMenu>(read_sealed(env_.disk, kPath, kFormat).value_or(Bytes())).value_or(StoredMenu());
  note_purge(stored.purged);
  return std::make_shared<const Menu>(stored.number, share(std::move(stored.items)), share(std::move(stored.watched)));
}

void MenuFile::save(std::shared_ptr<const Menu> menu) {
  menu_ = std::move(menu);
  is_unsaved_ = true;
  if (!working_ && !timer_.pending()) timer_.start(kSaveAfter, [this] { work(); });
}

Duration MenuFile::interval() const { return std::max<Duration>(env_.limits.scrub_interval, 10s); }

Epoch MenuFile::horizon(Duration age) const {
  const std::uint64_t now = epochs_.now().value;
  return std::max(purged_, Epoch(now - std::min<std::uint64_t>(now, age.count())));
}

void MenuFile::erase(Done<> done) {
  erasing_.push_back(std::move(done));
  if (!working_) work();
}

void MenuFile::work() {
  timer_.cancel();
  working_ = true;
  const std::shared_ptr<const Menu> menu = erasing_.empty() ? menu_ : nullptr;
  is_unsaved_ &= !erasing_.empty();
  if (menu) next_aging_.start(interval() / 2, [this] { save(menu_); });
  offload(
      env_, Pool::storage,
      // A full disk must not keep the earlier file.
      [&disk = env_.disk, menu, purged = purged_, horizon = horizon(2 * interval())] {
        return menu && write(disk, *menu, purged, horizon) ? Result<>() : remove(disk);
      },
      [this, waiting = std::exchange(erasing_, {})](const Result<>& outcome) mutable {
        working_ = false;
        if (!erasing_.empty()) {
          work();
        } else if (is_unsaved_) {
          save(menu_);
        }
        for (Done<>& done : waiting) done(outcome);
      });
}

}  // namespace th::sums
