#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <set>

#include "query/catalog/objects.h"
#include "query/plan/terms.h"
#include "query/run/memory_table.h"
#include "query/run/tree.h"
#include "query/sql/syntax.h"
#include "rows/column/schema.h"

namespace th::query {

// What gives a statement's terms their inputs: a table in FROM, a subquery, or the groups or windows of a SELECT. They
// are numbered as they are met, so those of a subquery are above those round it.
using Owner = std::uint32_t;
using Owners = std::bitset<256>;

inline constexpr TermId kNoTerm = UINT32_MAX;

// A tree, and the term that each of its columns holds, or kNoTerm.
struct Flow {
  Tree tree;
  std::vector<TermId> columns;
};

struct SortTerm {
  TermId term = 0;
  bool descending = false;
  bool nulls_first = false;

  bool operator==(const SortTerm&) const = default;
};

// A join that hosts do row by row.
struct HostJoin {
  JoinKind kind = JoinKind::inner;
  Flow rows;  // They are run first and sent, unless they are of a `table`, of which each host reads its partitions.
  std::vector<TermId> on;
  std::string table;
  std::vector<abi::ColumnUse> columns;
  std::vector<abi::Filter> filters;
  Owner outer = 0;  // For a lookup: the table to whose partition key it is tied.
};

// The distinct values of the outer columns that a subquery names. Such a dependent subquery has them as its first
// source, and its groups, windows and limit count for each of these bindings apart.
struct Domain {
  Owner owner = 0;
  TermId number = 0;            // Of a binding.
  std::vector<TermId> outer;    // Each stands outside for
  std::vector<TermId> columns;  // one of these.
};

struct Source;

// A subquery that is joined to whichever rows need its value.
struct Lookup {
  JoinKind kind = JoinKind::first;
  Flow rows;
  std::vector<TermId> on;
  TermId result = 0;                         // Of a joined row.
  std::shared_ptr<const HostJoin> on_hosts;  // Another way, whose last column is the result. Or null.
  std::shared_ptr<const Source> dependent;   // In the place of `rows`, if these can only be planned for a Domain.
};

struct WindowTerm {
  Owner select = 0;
  std::vector<TermId> partitions;
  std::vector<SortTerm> sorts;
  WindowPlan::Call call;  // But for its column.
  std::optional<TermId> value;
  Owner host = 0;  // The table whose hosts compute it, if any.

  bool operator==(const WindowTerm&) const = default;
};

// Of the rows that a recursion has last added. Only the number of a binding has no name.
struct StepColumn {
  std::string name;
  Type type;
  int bits = 128;
};

// Either of the two. What it points to outlives the planning.
struct Table {
  std::string name;
  const Schema* schema = nullptr;
  const MemoryTable* memory = nullptr;
};

// Dearer ways to plan, each of which is taken once a stage has met a limit without it.
struct Remedies {
  bool splits = false;  // Numbers that may pass 64 bits leave the hosts in two halves, and divisions wait for joins.
  bool prunes = false;  // Hosts send only the extremes of strings, and rank no group whose sum is null.
  bool narrows_lookups = false;  // A subquery that stands for a value is run only for its outer rows.
  bool windows_groups = false;   // Groups by the partition key, which are grouped again, stay on their hosts.
  bool parts_groups = false;     // The percentiles of each term are found apart from all other aggregates.
  bool adds_floats = false;      // Hosts add up quotients as two floats each, and send no sum for each divisor.
};

// What a plan depends on beside the statement.
class Surroundings {
 public:
  virtual ~Surroundings() = default;
  virtual Result<Table> find_table(const TableName& name) const = 0;
  // Or null.
  virtual const Session* session() const = 0;
  virtual const Objects& objects() const = 0;
  // What one stage may send.
  virtual std::uint64_t call_bytes() const = 0;
  // Whether the groups that a join needs of this table have proved too many.
  virtual bool sends_rows_to(const std::string& table) const = 0;
  virtual Remedies remedies() const = 0;
  // The tree's rows, for a plan that goes by them. Null if they are not known yet. The plan is then made as if there
  // were none, which describes the statement, and must be made again before it is run.
  virtual const Relation* rows_of(const Tree& tree) = 0;
};

enum class Purpose : std::uint8_t {
  run,
  describe,        // Parameters and subqueries have only their types. See some_value().
  type_parameters  // Likewise, and an integer that is a `numeric` in PostgreSQL has all bits.
};

// The terms of a whole statement, and what their inputs stand for. One thread.
class Context {
 public:
  struct Input {
    Owner owner = 0;
    const Column* stored = nullptr;  // If it is read from a table.
    const Column* origin = nullptr;  // If it has only values of that column.
    bool is_partition_key = false;
    bool is_oid = false;  // In the catalog.
    int bits = 128;       // That its values fit, if they are integers.
  };

  Context(const Lifted& text, Surroundings& surroundings, std::int64_t now_us, Level level, absl::TimeZone zone,
          Purpose purpose)
      : text(text),
        surroundings(surroundings),
        now_us(now_us),
        level(level),
        purpose(purpose),
        terms(level, zone, now_us, surroundings.session() != nullptr ? kInstant : kLocalTime) {}

  Result<Owner> new_owner();
  Owner next_owner() const { return owners_; }
  // Gives the term its number. It is an Op::input or an Op::aggregate, and not yet among the terms.
  Term numbered(Term term, Input input);
  Result<TermId> add_input(Term term, Input input) { return terms.add(numbered(std::move(term), input)); }
  // One that only planning uses.
  Result<TermId> add_column(Type type) { return add_input({Op::input, type, /*nullable=*/true}, {}); }
  // From now on it counts as a column of that owner.
  void hand_over(TermId input, Owner owner);
  // The same for all inputs of an owner.
  void merge_owners(Owner from, Owner into);
  // Undoes both of these after `plan()`, so that planning one block changes nothing for another.
  template <class Plan>
  Result<Flow> keeping_owners(Plan plan) {
    const std::vector<Input> before = inputs_;
    Result<Flow> flow = plan();
    std::ranges::copy(before, inputs_.begin());
    owners_by_term_.clear();
    return flow;
  }

  // Empty, unless the term is an input or an aggregate.
  Input input_of(TermId id) const;
  // Of all that the term rests on.
  Owners owners_of(TermId id);
  bool rests_within(TermId id, Owners owners) { return (owners_of(id) & ~owners).none(); }
  // A bound for the values of an integer, with its sign.
  int bits_of(TermId id);
  // See Remedies::splits.
  bool is_split(TermId id) {
    return surroundings.remedies().splits && terms.type(id).kind == Kind::exact && bits_of(id) > 64;
  }

  // Calls `enter(id)` once for each term that the roots rest on, from the top, but not below one that gives false.
  template <class Enter>
  void walk(std::span<const TermId> roots, Enter enter) const {
    std::vector<TermId> unread(roots.rbegin(), roots.rend());
    for (std::bitset<kMostTerms> seen; !unread.empty();) {
      const TermId id = unread.back();
      unread.pop_back();
      if (seen[id]) continue;
      seen[id] = true;
      if (enter(id)) unread.insert(unread.end(), terms[id].args.rbegin(), terms[id].args.rend());
    }
  }

  // The term with others in the place of some, which have their types.
  Result<TermId> rewrite(TermId id, std::map<TermId, TermId>& replaced);

  // Of one of the literals that have this number in the text.
  Result<Constant> constant_at(std::uint32_t number, const Literal& literal);
  // The constant that `make` comes to, if any. No term of its making is kept.
  Result<std::optional<Constant>> compute(absl::FunctionRef<Result<TermId>()> make);

  // Bounds the work on a statement whose aliases, lists and names from WITH are written out.
  Result<> visit(std::size_t cost);

  const Lifted& text;
  Surroundings& surroundings;
  const std::int64_t now_us;
  const Level level;
  const Purpose purpose;
  Terms terms;
  std::map<TermId, Lookup> lookups;
  std::map<TermId, WindowTerm> windows;
  std::map<Owner, Flow> domains;                           // Once the rows that give them are planned.
  std::map<std::uint32_t, std::vector<StepColumn>> steps;  // By recursion.
  bool is_in_lookup = false;                               // See StagePlan::is_looked_up.
  int depth = 0;

 private:
  Owner owners_ = 1;
  std::vector<Input> inputs_;
  std::vector<Owners> owners_by_term_;  // Of the first terms.
  std::vector<int> bits_by_term_;
  std::size_t visits_ = 0;
};

inline Owners only(Owner owner) { return Owners().set(owner); }

}  // namespace th::query
