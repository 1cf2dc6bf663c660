#include "query/plan/windows.h"

#include "base/contains.h"
#include "query/plan/functions.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Args = std::span<const TermId>;
using Names = std::initializer_list<std::string_view>;

Result<TermId> add_window(Context& context, const WindowTerm& window, Type type, bool nullable, int bits) {
  for (const auto& [id, known] : context.windows) {
    if (known == window) return id;
  }
  Term term{Op::input, type, nullable, window.partitions};
  for (const SortTerm& sort : window.sorts) term.args.push_back(sort.term);
  if (window.value) term.args.push_back(*window.value);
  const TermId id = TH_TRY(context.add_input(std::move(term), {.owner = window.select, .bits = bits}));
  if (window.value) context.terms.note_origin(context.terms[id], *window.value);
  context.windows.emplace(id, window);
  return id;
}

// After its groups.
bool has_lookups(const Context& context, const Block& block) {
  bool has_one = false;
  for (const std::vector<TermId>& terms : {block.having, block.last_terms()})
    context.walk(terms, [&](TermId id) { return !(has_one |= context.lookups.contains(id)); });
  return has_one;
}

// Makes SQL's window functions of the few that run.
class WindowBinder final : public AggregatedRows {
 public:
  WindowBinder(Context& context, ExpressionBinder& binder, Place place, Owner select)
      : context_(context), terms_(context.terms), binder_(binder), place_(place), window_{select} {}

  Result<TermId> run(const Syntax& call) {
    TH_TRY(bind_over(*call.over));
    const std::vector<TermId> args = TH_TRY(binder_.bind_all(call.args, place_));
    if (is_list_aggregate(call.name)) return unsupported("this aggregate as a window function");
    if (call.distinct) return unsupported("DISTINCT in a window function");
    if (is_aggregate(call.name)) return bind_aggregate(terms_, call, args, *this);
    if (call.filtered) return bad_sql("{} takes no FILTER", call.name);
    for (const TermId arg : args) std::ignore = TH_TRY(storable(terms_, arg));
    return bind_function(call.name, args);
  }

  bool may_be_none() const override { return frame_.start.value_or(0) > 0 || frame_.end.value_or(0) < 0; }

  bool have_key(TermId id) const override { return contains(binder_.keys(), id); }

  Result<TermId> add(Aggregate aggregate, Term result) override {
    if (!aggregate.has_window()) return unsupported("this aggregate as a window function");
    return make({WindowFunction::fold, aggregate.fold, 0, 0, frame_}, aggregate.term, result.type, result.nullable,
                bits_of(aggregate.fold, context_.bits_of(aggregate.term)));
  }

 private:
  Result<TermId> bind_key(const Syntax& value) { return storable(terms_, TH_TRY(binder_.bind(value, place_))); }

  Result<> bind_over(const Over& over) {
    if (const std::optional<TermId> binding = binder_.binding()) window_.partitions.push_back(*binding);
    for (const Syntax& value : over.partitions) window_.partitions.push_back(TH_TRY(bind_key(value)));
    for (const auto& [value, descending, nulls_first] : over.sorts)
      window_.sorts.push_back({TH_TRY(bind_key(value)), descending, nulls_first});
    for (const SortTerm& sort : window_.sorts) TH_TRY(check_order(terms_, sort.term));
    frame_.by_rows = over.by_rows;
    Frame::Calendar calendar{.zone = terms_.transitions()};
    frame_.start = TH_TRY(bind_edge(over.start, calendar.start_days));
    frame_.end = TH_TRY(bind_edge(over.end, calendar.end_days));
    // Before that level, such a window stays on the coordinator.
    if (calendar.start_days != 0 || calendar.end_days != 0) frame_.calendar.set(kPinningLevel, std::move(calendar));
    return {};
  }

  Result<std::optional<std::int64_t>> bind_edge(const Over::Edge& edge, std::int64_t& days) {
    if (edge.is_unbounded) return std::nullopt;
    if (!edge.offset) return 0;
    const TermId offset = TH_TRY(binder_.bind(*edge.offset, {"a frame"}));
    const int sign = edge.precedes ? -1 : 1;
    if (frame_.by_rows) return sign * TH_TRY(whole_number(terms_, offset, INT64_MAX, "an offset of ROWS"));
    const Constant size = TH_TRY(range_of(offset));
    if (terms_.type(window_.sorts[0].term) == kInstant) days = sign * size.days;
    return sign * static_cast<std::int64_t>(size.value.value_or(0));
  }

  // In the units of the sort key.
  Result<Constant> range_of(TermId offset) {
    if (window_.sorts.size() != 1) return bad_sql("RANGE with an offset needs one expression in ORDER BY");
    const Type key = terms_.type(window_.sorts[0].term);
    if (key.kind != Kind::exact && !key.is_time())
      return unsupported(fmt::format("RANGE with an offset of {}", name_of(key)));
    if (const Type given = terms_.type(offset);
        key.kind == given.kind && given.scale > key.scale && !terms_.is_unknown(offset))
      return bad_sql("an offset of RANGE may have {} digits after the point, as ORDER BY has", key.scale);
    offset = TH_TRY(terms_.convert(offset, key.is_time() ? Type{Kind::interval} : key, "RANGE"));
    Constant size = terms_.constant_at(offset).value_or(Constant());
    const Int128 units = size.value.value_or(-1);
    if (units < 0 || units > INT64_MAX || size.months != 0)
      return bad_sql("an offset of RANGE must be a constant that is not negative, and has no months");
    return size;
  }

  Result<TermId> bind_function(const std::string& name, Args args) {
    const auto is = [&](Names names, std::size_t least, std::size_t most) -> Result<bool> {
      if (!contains(names, name)) return false;
      if (args.size() >= least && args.size() <= most) return true;
      return bad_sql("{} cannot take {} arguments", name, args.size());
    };
    if (TH_TRY(is({"row_number"}, 0, 0))) return number(WindowFunction::row_number);
    if (TH_TRY(is({"rank"}, 0, 0))) return number(WindowFunction::rank);
    if (TH_TRY(is({"dense_rank"}, 0, 0))) return number(WindowFunction::dense_rank);
    if (TH_TRY(is({"ntile"}, 1, 1))) return number(WindowFunction::ntile, TH_TRY(positive(args[0], name)));
    if (TH_TRY(is({"percent_rank"}, 0, 0))) return percent_rank();
    if (TH_TRY(is({"cume_dist"}, 0, 0))) return cume_dist();
    if (TH_TRY(is({"lag", "lead"}, 1, 3))) return neighbour(args, name == "lag" ? -1 : 1);
    if (TH_TRY(is({"first_value", "last_value"}, 1, 1))) return nth(args[0], name == "first_value" ? 1 : 0, frame_);
    if (TH_TRY(is({"nth_value"}, 2, 2))) return nth(args[0], TH_TRY(positive(args[1], name)), frame_);
    return unsupported("the window function " + name);
  }

  Result<std::int64_t> positive(TermId id, const std::string& function) {
    const std::int64_t number = whole_number(terms_, id, INT64_MAX, "").value_or(0);
    if (number == 0) return bad_sql("{} takes a constant whole number above zero", function);
    return number;
  }

  Result<TermId> number(WindowFunction function, std::int64_t tiles = 0) {
    return make({.function = function, .number = tiles}, {}, Type(), /*nullable=*/false, bits_of(Fold::count, 0));
  }

  Result<TermId> count(const Frame& frame) {
    return make({.function = WindowFunction::fold, .frame = frame}, TH_TRY(terms_.integer(1)), Type(),
                /*nullable=*/false, bits_of(Fold::count, 0));
  }

  Result<TermId> nth(TermId value, std::int64_t number, const Frame& frame) {
    return make({.function = WindowFunction::nth_value, .number = number, .frame = frame}, value, terms_.type(value),
                /*nullable=*/true, context_.bits_of(value));
  }

  Result<TermId> neighbour(Args args, int sign) {
    const std::int64_t offset =
        sign * (args.size() == 1 ? 1 : TH_TRY(whole_number(terms_, args[1], INT64_MAX, "an offset")));
    const Frame there{/*by_rows=*/true, offset, offset};
    const TermId value = TH_TRY(nth(args[0], 1, there));
    if (args.size() < 3) return value;
    return terms_.choose(TH_TRY(terms_.within(TH_TRY(count(there)), 1, 1)), value, args[2]);
  }

  Result<TermId> percent_rank() {
    const TermId one = TH_TRY(terms_.integer(1));
    const TermId before = TH_TRY(terms_.arithmetic('-', TH_TRY(number(WindowFunction::rank)), one));
    const TermId others = TH_TRY(terms_.arithmetic('-', TH_TRY(count({})), one));
    const TermId is_alone = TH_TRY(terms_.within(others, 0, 0));
    return terms_.arithmetic('/', before, TH_TRY(terms_.choose(is_alone, one, others)));
  }

  Result<TermId> cume_dist() {
    const TermId so_far = TH_TRY(count({.end = 0}));
    return terms_.arithmetic('/', so_far, TH_TRY(count({})));
  }

  Result<TermId> make(WindowPlan::Call call, std::optional<TermId> value, Type type, bool nullable, int bits) {
    window_.call = std::move(call);
    window_.value = value;
    return add_window(context_, window_, type, nullable, bits);
  }

  Context& context_;
  Terms& terms_;
  ExpressionBinder& binder_;
  const Place place_;
  WindowTerm window_;
  Frame frame_;
};

}  // namespace

Result<TermId> bind_window(Context& context, ExpressionBinder& binder, const Syntax& call, Place place, Owner select) {
  return WindowBinder(context, binder, place, select).run(call);
}

Result<TermId> row_number_term(Context& context, Owner select, std::vector<TermId> partitions,
                               std::vector<SortTerm> sorts, WindowFunction function) {
  return add_window(context, {select, std::move(partitions), std::move(sorts), {function}}, Type(), /*nullable=*/false,
                    bits_of(Fold::count, 0));
}

std::vector<TermId> windows_of(const Context& context, const Block& block) {
  std::vector<TermId> windows;
  context.walk(block.last_terms(), [&](TermId id) {
    const auto window = context.windows.find(id);
    if (window != context.windows.end() && window->second.host == 0) windows.push_back(id);
    return true;
  });
  return windows;
}

// A float's partition is not quite its value.
bool keeps_partitions_whole(const Context& context, const Block& block, TermId condition) {
  const std::vector<TermId> windows = windows_of(context, block);
  bool keeps = true;
  context.walk({&condition, 1}, [&](TermId id) {
    const Term& term = context.terms[id];
    const auto has_it = [&](TermId window) { return contains(context.windows.at(window).partitions, id); };
    if (!term.type.is_float() && std::ranges::all_of(windows, has_it)) return false;
    keeps &= term.op != Op::input && term.op != Op::aggregate;
    return keeps;
  });
  return keeps;
}

void move_windows_to_hosts(Context& context, Block& block, Owner select) {
  Source& source = block.sources[0];
  if (block.is_grouped || block.sources.size() != 1 || !source.is_stored() || source.has_windows) return;
  const auto is_own = [&](TermId id) { return context.rests_within(id, only(source.owner)); };
  const auto is_partition_key = [&](TermId id) { return context.input_of(id).is_partition_key; };
  std::vector<TermId> moved;
  for (const auto& [id, window] : context.windows) {
    if (window.select != select) continue;
    if (std::ranges::none_of(window.partitions, is_partition_key) ||
        !std::ranges::all_of(context.terms[id].args, is_own) ||
        (context.level < kPinningLevel && !window.call.frame.calendar.is_left_out()))
      return;
    moved.push_back(id);
  }
  if (!std::ranges::all_of(block.where, is_own)) return;
  for (const TermId id : moved) {
    context.hand_over(id, source.owner);
    context.windows.at(id).host = source.owner;
  }
  source.has_windows = true;
  source.before = std::exchange(block.where, std::exchange(block.qualify, {}));
  block.has_windows = false;
}

Result<> groups_as_windows(Context& context, Block& block) {
  const Source& source = block.sources[0];
  if (block.sources.size() != 1 || !source.is_stored() || source.is_prepared() || !block.takes_conditions() ||
      block.distinct)
    return {};
  const auto is_own = [&](TermId id) { return context.rests_within(id, only(source.owner)); };
  const Remedies remedies = context.surroundings.remedies();
  const auto is_window = [&](const Block::Aggregated& each) {
    // A sum of quotients goes back to its one aggregate for this.
    const bool may_be_one =
        each.aggregate.fold == Fold::unrounded_sum && remedies.adds_floats && !remedies.windows_groups;
    return (each.aggregate.has_window() || may_be_one) && is_own(each.aggregate.term);
  };
  block.may_be_windowed =
      std::ranges::any_of(block.keys, [&](TermId id) { return context.input_of(id).is_partition_key; }) &&
      std::ranges::all_of(block.keys, is_own) && std::ranges::all_of(block.where, is_own) &&
      std::ranges::all_of(block.aggregates, is_window) && !has_lookups(context, block);
  if (!block.may_be_windowed || !remedies.windows_groups) return {};
  const Owner select = TH_TRY(context.new_owner());
  std::map<TermId, TermId> replaced;
  for (const auto& [aggregate, result] : block.aggregates) {
    const WindowTerm window{select, block.keys, {}, {WindowFunction::fold, aggregate.fold}, aggregate.term};
    replaced[result] = TH_TRY(add_window(context, window, context.terms.type(result), context.terms[result].nullable,
                                         context.bits_of(result)));
  }
  for (const TermId key : block.keys) replaced[key] = TH_TRY(context.terms.with_one_zero(key));
  Block rows{.sources = block.sources,
             .where = block.where,
             .has_windows = true,
             .outputs = block.outputs,
             .sorts = block.sorts};
  rows.qualify = {TH_TRY(context.terms.within(TH_TRY(row_number_term(context, select, block.keys, {})), 1, 1))};
  for (const TermId condition : block.having) rows.qualify.push_back(TH_TRY(context.rewrite(condition, replaced)));
  for (Block::Output& output : rows.outputs) output.term = TH_TRY(context.rewrite(output.term, replaced));
  for (SortTerm& sort : rows.sorts) sort.term = TH_TRY(context.rewrite(sort.term, replaced));
  move_windows_to_hosts(context, rows, select);
  block = std::move(rows);
  return {};
}

}  // namespace th::query
