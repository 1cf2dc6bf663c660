#include "call/ask_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace th {
namespace {

TEST(AskTable, AgreesWithAMap) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    const AskId before(random() >> 1);
    AskTable<std::uint64_t> table(before);
    std::map<AskId, std::uint64_t> model;
    for (int step = 0; step < 400; ++step) {
      for (std::uint64_t adds = random() % 200; adds > 0; --adds) {
        const std::uint64_t value = random();
        ASSERT_TRUE(model.emplace(table.add(value), value).second);
      }
      const std::uint64_t one_stays_in = random() % 3 == 0 ? UINT64_MAX : 2 + random() % 300;
      std::erase_if(model, [&](const auto& entry) {
        if (random() % one_stays_in == 0) return false;
        table.erase(entry.first);
        return true;
      });
      for (int look = 0; look < 50; ++look) {
        const AskId id(table.last_id().value + 100 - random() % 1000);
        const std::uint64_t* const found = table.find(id);
        ASSERT_EQ(found != nullptr, model.contains(id));
        ASSERT_TRUE(found == nullptr || *found == model[id]);
      }
      std::map<AskId, std::uint64_t> listed;
      table.for_each([&](AskId id, std::uint64_t value) { listed[id] = value; });
      ASSERT_EQ(listed, model);
      ASSERT_EQ(table.empty(), model.empty());
      ASSERT_EQ(table.find(before), nullptr);
    }
  }
}

}  // namespace
}  // namespace th
