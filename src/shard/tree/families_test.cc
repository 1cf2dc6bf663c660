#include "shard/tree/families.h"

#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

TEST(Families, APrincipalWithManyQuestionsLeavesAnothersStanding) {
  const auto shape = rows::Shapes().get(kTable, schema());
  Families families{Sizes(Limits())};
  int threshold = 0;
  const auto repeat_new_questions = [&](PrincipalId principal, int count) {
    for (int i = 0; i < count; ++i) {
      Job job = Host::job_for(1, fmt::format(R"("k":2,"least":{})", ++threshold));
      job.flow = flow_of(principal, "sales", 1);
      const Families::Question question = families.question_of(*program(), job, *shape, {}, 1min).value();
      for (std::uint32_t order = 0; order < Family::kOrdersToRepeat; ++order)
        families.note_long_order(question, job, {});
    }
  };
  const PrincipalId greedy(1);
  const PrincipalId usual(2);
  repeat_new_questions(greedy, 2400);
  repeat_new_questions(usual, 50);
  repeat_new_questions(greedy, 2200);
  const std::vector<Families::Standing> standing = families.standing({});
  ASSERT_EQ(standing.size(), 2048);
  const auto principal = [](const Families::Standing& each) { return principal_of(each.recipe.job.flow); };
  EXPECT_EQ(std::ranges::count(std::span(standing).first(100), usual, principal), 50);
}

}  // namespace
}  // namespace th::slices
