#include "shard/sums/keeper_families.h"

#include "shard/run/find_program.h"

namespace th::sums {

Families Families::of(const Menu& menu, std::set<SumsKey> wanted_large, const Catalog& catalog,
                      const Artifacts& artifacts, const Limits& limits) {
  Families all{menu.edition(), std::move(wanted_large)};
  for (const Menu::Item& item : menu.items()) {
    const Job& job = item->job;
    std::shared_ptr<const Program> program = find_program(artifacts, job);
    if (!program) {
      all.lacks_artifacts = true;
      all.awaits_loading |= is_live(catalog, job.native) && !artifacts.failure(job.native);
    } else if (!item->has_tops() || menu.watched_by(item->key.function)) {
      OfTable& table = all.tables[item->table()];
      const bool wants_large = all.wanted_large.contains(item->key);
      table.families.push_back(
          {item, std::move(program), menu.layouts_of(item->key), menu.is_coarse(item->key, limits), wants_large});
      table.wants_large |= wants_large;
    }
  }
  return all;
}

void Families::hold_coarse(const Families& earlier, absl::FunctionRef<bool(TableId)> is_made, bool is_calm) {
  for (const auto& [id, before] : earlier.tables) {
    if (!tables.contains(id)) continue;
    std::map<SumsKey, bool> were_coarse;
    for (const Family& family : before.families) were_coarse[family.item->key] = family.is_coarse;
    const auto is_new_filter = [&](const SumsKey& key) {
      const auto first = were_coarse.lower_bound({key.function});
      return !were_coarse.contains(key) && first != were_coarse.end() && first->first.function == key.function;
    };
    OfTable& table = tables.at(id);
    const bool takes_new = before.holds_coarse || is_made(id);
    const bool has_new = std::ranges::any_of(
        table.families, [&](const Family& family) { return !were_coarse.contains(family.item->key); });
    if (is_calm && !has_new) continue;
    for (Family& family : table.families) {
      const auto was = were_coarse.find(family.item->key);
      const bool is_held = was != were_coarse.end() ? was->second : takes_new && is_new_filter(family.item->key);
      if (is_held && !family.is_coarse) family.is_coarse = table.holds_coarse = holds_coarse = true;
    }
  }
}

void Families::stay_fine(const Families& earlier) {
  for (const auto& [id, before] : earlier.tables) {
    if (!tables.contains(id)) continue;
    std::set<SumsKey> were_fine;
    for (const Family& family : before.families) {
      if (!family.is_coarse) were_fine.insert(family.item->key);
    }
    std::vector<Family>& families = tables.at(id).families;
    const std::ptrdiff_t places = std::ranges::count(families, false, &Family::is_coarse);
    for (Family& family : std::views::take(families, places + places / 3))
      family.is_coarse &= !were_fine.contains(family.item->key);
  }
}

bool Families::has_the_sums_of(const Families& other) const {
  const auto signature = [](const auto& table) { return table.second.signature; };
  return std::ranges::equal(tables, other.tables, {}, signature, signature);
}

void Families::verify() {
  for (auto& [id, table] : tables) {
    std::erase_if(table.families,
                  [](const Family& family) { return key_of(*family.program, family.item->job) != family.item->key; });
    for (const Family& family : table.families)
      table.signature += stored_family_id(*family.item, family.layouts.empty() ? nullptr : family.layouts[0].get());
  }
}

}  // namespace th::sums
