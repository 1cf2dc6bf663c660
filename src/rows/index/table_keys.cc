#include "rows/index/table_keys.h"

#include "rows/index/key_shelf.h"

namespace th::rows {

TableKeys::TableKeys(const std::shared_ptr<const BlockHome>& home, const std::shared_ptr<const Layout>& layout,
                     const TableKeys* earlier)
    : spans_(home->keys->spans()) {
  const auto add = [&](std::uint32_t position) -> KeyFiles& {
    KeyFiles* const known = earlier != nullptr ? earlier->by(position) : nullptr;
    if (known == nullptr) return *all_.emplace_back(std::make_shared<KeyFiles>(home, layout, position));
    known->follow(layout);
    return *all_.emplace_back(known->shared_from_this());
  };
  add(layout->shape->partition);
  for (const std::uint32_t position : layout->shape->indexed) add(position).cover_all();
  if (earlier == nullptr) return;
  for (const auto& files : earlier->all_) {
    if (by(files->key_position()) == nullptr) files->retire();
  }
}

KeyFiles* TableKeys::by(std::uint32_t key_position) const {
  const auto found = std::ranges::find(all_, key_position, &KeyFiles::key_position);
  return found != all_.end() ? found->get() : nullptr;
}

}  // namespace th::rows
