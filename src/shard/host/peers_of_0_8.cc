#include "shard/host/peers_of_0_8.h"

namespace th::of_0_8 {
namespace {

constexpr const char* kRecipes = "cluster/habits";
constexpr std::uint32_t kRecipesFormat = 3;

Result<> remove_from(FileSystem& disk, const std::string& folder, bool (*is_old)(std::string_view)) {
  std::vector<std::string> names = disk.list(folder).value_or(std::vector<std::string>());
  std::erase_if(names, std::not_fn(is_old));
  for (const std::string& name : names) TH_TRY(disk.remove(fmt::format("{}/{}", folder, name)));
  return names.empty() ? Result<>() : disk.sync_folder(folder);
}

}  // namespace

void serve_peers(Bus& bus) {
  bus.serve<AskRecipes>([](NodeId, AskRecipes, Done<AskRecipes::Reply> reply) { reply(AskRecipes::Reply()); });
  bus.serve<AskOrders>([](NodeId, const AskOrders&, Done<AskOrders::Reply> reply) { reply(AskOrders::Reply()); });
}

Result<std::vector<Job>> take_over(FileSystem& disk) {
  const Bytes stored = read_sealed(disk, kRecipes, kRecipesFormat).value_or(Bytes());
  std::vector<Job> jobs;
  for (Recipe& recipe : decode<std::vector<Recipe>>(stored).value_or(std::vector<Recipe>()))
    jobs.push_back(std::move(recipe.job));
  for (const std::string& group : disk.list("groups").value_or(std::vector<std::string>())) {
    TH_TRY(remove_from(disk, "groups/" + group, [](std::string_view name) {
      return name.ends_with(".slices.derived") || name.ends_with(".records.derived");
    }));
  }
  TH_TRY(remove_from(disk, "cluster", [](std::string_view name) { return name.starts_with("habits"); }));
  return jobs;
}

}  // namespace th::of_0_8
