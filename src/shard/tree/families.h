#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "rows/column/shape.h"
#include "sandbox/program.h"
#include "shard/tree/family.h"
#include "shard/tree/recipe.h"
#include "shard/tree/sizes.h"

namespace th::slices {

// The families that a node knows. One that keeps being asked about long windows is *standing*. Safe from any thread.
class Families {
 public:
  // A job, taken apart.
  struct Question {
    std::shared_ptr<Family> family;
    rows::Range window = rows::Range::all();
  };

  struct Standing {
    std::shared_ptr<Family> family;
    Recipe recipe;
  };

  explicit Families(const Sizes& sizes) : sizes_(sizes) {}

  // For a job that can_reuse(). It may run the guest. After an error, a plain run tells what is wrong.
  Result<Question> question_of(const Program& program, const Job& job, const rows::Shape& shape, Instant now,
                               Duration time_left);

  void note_long_order(const Question& question, const Job& job, Instant now);
  // Makes the recipe's family a standing one.
  void adopt(const std::shared_ptr<Family>& family, const Recipe& recipe, Instant now);
  // The accounts take turns, each with its oldest first. Those who share out room go by this order.
  std::vector<Standing> standing(Instant now) const;
  // Rises whenever a family becomes a standing one.
  std::uint64_t edition() const { return edition_; }
  // They stay known, and further orders make them standing ones again.
  void unseat_if(absl::FunctionRef<bool(const Recipe&)> unwanted);

  // Sets the grains of those that have had long orders. The accounts get equal shares of the store, and what one leaves
  // goes to the others.
  void apportion(Instant now);

  // A function that is standing with dozens of filters has a *menu*, and will sooner or later be asked with any other
  // that repeats. These are the recipes of this family's filters for all such functions of its service and table.
  bool has_menus() const { return has_menus_; }
  std::vector<Recipe> kin_of(const Family& family, const Job& job) const;

  // Forgets those that were last asked before then, and returns their ids.
  std::set<std::uint64_t> forget_before(Instant then);
  bool empty() const;

 private:
  struct Known {
    std::shared_ptr<Family> family;
    Instant asked;
    std::uint64_t size_bytes = 0;
  };

  struct Seat {
    std::shared_ptr<Family> family;
    Recipe recipe;
    Instant asked;
    std::uint32_t long_orders = 0;
  };

  // What families that differ only in their filters share.
  struct Function {
    Bytes name;
    Family::Account account = 0;  // Of the one who asks.
    std::span<const abi::TallyLayout> tallies;
    std::vector<std::uint32_t> listed;
    std::shared_ptr<const Form> form;  // Null until a new family needs it.
  };

  std::shared_ptr<Family> family_of(Function& function, ScanSpec input, const rows::Shape& shape, Instant now);
  void make_room();
  void seat(const std::shared_ptr<Family>& family, const Job& job, std::int64_t first, Instant asked,
            std::uint32_t orders);

  const Sizes sizes_;
  std::atomic<std::uint64_t> edition_ = 0;
  std::atomic<bool> has_menus_ = false;
  mutable std::mutex mutex_;                 // Guards the rest.
  absl::flat_hash_map<Bytes, Known> known_;  // By what their digests are of.
  std::map<std::uint64_t, Seat> seats_;      // By id: those of the known ones that have had long orders.
  std::uint64_t size_bytes_ = 0;
  std::uint64_t last_serial_ = 0;
  Instant apportioned_;
  std::vector<Recipe> menus_;          // One for each such function.
  std::set<Family::Account> crowded_;  // Their families did not all get the finest grain.
};

}  // namespace th::slices
