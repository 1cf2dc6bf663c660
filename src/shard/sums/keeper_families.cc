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

void Families::stay_coarse(const Families& earlier) {
  std::set<SumsKey> coarse;
  for (const auto& [id, table] : earlier.tables) {
    for (const Family& family : table.families) {
      if (family.is_coarse) coarse.insert(family.item->key);
    }
  }
  for (auto& [id, table] : tables) {
    for (Family& family : table.families) {
      if (!family.is_coarse && coarse.contains(family.item->key)) family.is_coarse = stays_coarse = true;
    }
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
