#pragma once

#include "query/plan/aggregates.h"
#include "query/plan/context.h"

namespace th::query {

// When a name that both a column and an alias have means the column.
enum class ColumnWins : std::uint8_t { always, if_read_by_a_key, if_key };

// An expression and those round it, as far up as they count for the same row.
struct Path {
  const Syntax* value = nullptr;
  const Path* parent = nullptr;
};

// Where an expression stands.
struct Place {
  std::string_view clause;  // Set where no aggregate may stand.
  std::size_t aliases = 0;  // How many items it may name.
  ColumnWins column_wins = ColumnWins::always;
  std::string_view without_windows;  // Set where an aggregate may stand, but no window function.
  const Path* path = nullptr;
};

// Turns the expressions of one SELECT into terms. What depends on its tables and groups is left to the subclass.
class ExpressionBinder {
 public:
  explicit ExpressionBinder(Context& context) : context_(context), terms_(context.terms) {}
  virtual ~ExpressionBinder() = default;

  Result<TermId> bind(const Syntax& value, Place place);
  Result<std::vector<TermId>> bind_all(std::span<const Syntax> values, Place place);
  // Its number, in a SELECT that depends on a Domain.
  virtual std::optional<TermId> binding() const = 0;
  virtual std::span<const TermId> keys() const = 0;

 protected:
  static constexpr int kMostDepth = 200;

  virtual Result<TermId> bind_name(const Syntax& name, Place place) = 0;
  // Whether it is a word such as `current_date`, and a column has that name.
  virtual bool names_column(const Syntax& value) = 0;
  virtual Result<TermId> bind_aggregate_call(const Syntax& call, Place place, OfNone sum_of_none) = 0;
  virtual Result<TermId> bind_window_call(const Syntax& call, Place place) = 0;
  virtual Result<TermId> bind_subquery(const Syntax& value, Place place) = 0;
  virtual Result<TermId> bind_series_call(const Syntax& call) = 0;
  // Nothing unless it is a key of grouping sets, or GROUPING.
  virtual Result<std::optional<TermId>> bind_by_sets(const Syntax& value, Place place) = 0;
  // An error unless each group has one value for the term.
  virtual Result<TermId> grouped(TermId id) = 0;
  virtual bool is_part_of_key(TermId id) const = 0;

  // A condition that holds wherever CASE, AND, OR, COALESCE and FILTER use the value at this place, which divides by
  // columns of these owners. Nothing if they always do.
  Result<std::optional<TermId>> guard_of(Place place, Owners of_divisors);

  Context& context_;
  Terms& terms_;

 private:
  enum class Subjects : std::uint8_t { any, of_groups };

  // The elements of an array, or else its term.
  using Items = std::variant<std::vector<Constant>, TermId>;

  Result<TermId> bind_by_kind(const Syntax& value, Place place);
  Result<std::vector<TermId>> conditions_for(const Syntax& whole, std::size_t arg, Place place);
  Result<TermId> bind_in(const Syntax& value, Place place);
  Result<TermId> is_among(TermId subject, std::vector<Constant> items, std::span<const TermId> others);
  Result<Items> bind_items(const Syntax& array, TermId subject_id, Place place);
  Result<TermId> bind_quantified(const Syntax& value, Place place);
  Result<std::optional<std::vector<Constant>>> listed_constants(const Syntax& value, bool is_array, Type subject,
                                                                Place place);
  Result<std::vector<Constant>> cast_each(const Syntax& cast, std::vector<Constant> items, Place place);
  Result<std::vector<TermId>> bind_elements(std::span<const Syntax> items, Place place);
  Result<TermId> bind_list(const Syntax& value);
  Result<TermId> bind_array_cast(const Syntax& value, Place place);
  Result<TermId> bind_field(const std::string& name, TermId record);
  Result<TermId> bind_like(std::vector<TermId> args, bool ignores_case);
  std::optional<Constant> spelled_constant(const Syntax& value);
  Result<TermId> bind_links(Op op, std::span<const Syntax> chain, Place place);
  Result<TermId> bind_chain(Op op, std::span<const Syntax> chain, Place place);
  Result<TermId> bind_as_lists(Op op, std::span<const Syntax> chain, Place place, Subjects subjects,
                               std::vector<TermId> links = {});
  Result<TermId> bind_function(const Syntax& call, Place place);
  Result<Constant> literal_at(const Syntax& value);
  Result<std::optional<TermId>> bind_multiple_of_months(const Syntax& value, Place place);
  Result<TermId> bind_other(const Syntax& value, Place place);
  Result<std::vector<TermId>> as_texts(std::vector<TermId> ids);
  Result<TermId> bind_cast(const Syntax& value, Place place);
  // `args` are the value, and the arguments of the type.
  Result<TermId> apply_cast(const Syntax& value, std::vector<TermId> args);
  void note_cast(const Syntax& value, const Constant& subject, Type type);
  Result<TermId> bind_word(const std::string& word);
  Result<TermId> bind_sign(const std::string& sign, std::vector<TermId> args);
  Result<TermId> interval_of(TermId count, const std::string& unit);
  Result<TermId> join(Op op, std::span<const TermId> args);
  Result<TermId> is_true(TermId condition);
  Result<TermId> is_distinct(TermId a, TermId b);
  Result<TermId> choose(std::optional<TermId> subject, std::span<const TermId> args);

  std::map<TermId, std::size_t> chain_lengths_;  // As written, of each AND and OR.
};

}  // namespace th::query
