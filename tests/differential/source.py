"""Writes drawn stages as a service in C++. Stage n is served at /sn."""

from __future__ import annotations

from dataclasses import replace
from pathlib import Path

from .model import ZONE
from .schema import AXIS, KEY, LABEL, OWNERS, SERIAL, TABLE, Column, Schema, Type
from .stages import (
    HISTOGRAM_EDGES,
    LOOKUP,
    Filling,
    Function,
    Holder,
    Kind,
    Measure,
    Member,
    Order,
    Reading,
    Stage,
    Term,
)

VALUE_TYPES = {
    Type.INT32: "std::int32_t",
    Type.INT64: "std::int64_t",
    Type.FLOAT: "double",
    Type.BOOL: "bool",
    Type.STRING: "std::string",
    Type.TIME: "Time",
}


def value_type(column: Column) -> str:
    return VALUE_TYPES.get(column.type, f"Decimal<{column.scale}>")


def cell_type(column: Column) -> str:
    return f"std::optional<{value_type(column)}>" if column.nullable else value_type(column)


def operand_type(column: Column) -> str:
    return "std::int64_t" if column.type is Type.INT32 else value_type(column)


def measure_type(schema: Schema, measure: Measure) -> str:
    column = schema.columns[measure.column]
    if measure.kind in (Kind.COUNT, Kind.DISTINCT):
        return measure.kind.value
    if measure.kind is Kind.HISTOGRAM:
        return f"Histogram<{', '.join(map(str, HISTOGRAM_EDGES))}>"
    if measure.widened:
        return f"{measure.kind.value}<double>"
    if measure.kind is Kind.RISES or (measure.kind is Kind.SUM and column.type is Type.INT32):
        return "Sum<>"
    return f"{measure.kind.value}<{value_type(column)}>"


def tuple_of(parts: list[str]) -> str:
    return parts[0] if len(parts) == 1 else f"std::tuple<{', '.join(parts)}>"


def key_columns(schema: Schema, member: Member) -> list[Column]:
    """The columns that would have the types of the key's parts."""
    columns = [schema.columns[at] for at in member.keys]
    if not member.wide_key:
        return columns
    return [replace(c, nullable=True, type=Type.INT64 if c.type is Type.INT32 else c.type) for c in columns]


def key_type(schema: Schema, member: Member) -> str:
    return tuple_of([cell_type(column) for column in key_columns(schema, member)])


def declaration(schema: Schema, member: Member, name: str) -> str:
    if member.holder is Holder.LIST:
        return f"List<{key_type(schema, member)}> {name};"
    if member.holder is Holder.LATEST:
        return f"LatestRows<{', '.join(f't::c{at}' for at in member.keys)}> {name};"
    types = [measure_type(schema, measure) for measure in member.measures]
    value, record = types[0], ""
    if len(types) > 1:
        value = name.upper()
        names = ", ".join(f"v{at}" for at in range(len(types)))
        fields = " ".join(f"{each} v{at};" for at, each in enumerate(types))
        record = (
            f"struct {value} {{ {fields} TH_FIELDS({names}) auto measures() const {{ return std::tie({names}); }} }}; "
        )
    if member.holder is Holder.ALONE:
        return f"{record}{value} {name};"
    if member.holder is Holder.VIA:
        return f"{record}TallyVia<owners::key, owners::mark, {value}> {name};"
    if member.holder is Holder.CALENDAR:
        return f"{record}CalendarTally<{value}> {name};"
    key = f"t::c{KEY}" if member.holder is Holder.LOCAL_TOP else key_type(schema, member)
    return f"{record}{member.holder.value}<{key}, {value}> {name};"


def adding(schema: Schema, member: Member, name: str, index: str) -> str:
    """Statements that add to the member. The cell or slice of column n is `cn`, followed by `index`."""
    target = f"out.{name}"
    if member.holder is Holder.LATEST:
        return f"{target}.add(cells);"
    if member.holder is Holder.LIST:
        cells = ", ".join(kept(schema, at, index) for at in member.keys)
        return f"{target}.push_back({{{cells}}});"
    key = ", ".join(f"c{at}{index}" for at in member.keys)
    if key and member.by_slices:
        return f"{target}.add({key}, c{member.measures[0].column});"
    if key:
        target += f"[{key}]" if len(member.keys) == 1 else f"[std::tuple({key})]"
    if member.filling is Filling.DIRECT:
        return feeding(member, target, [f"c{measure.column}{index}" for measure in member.measures])
    cells = ", ".join(kept(schema, measure.column, index) for measure in member.measures)
    if member.filling is Filling.REFERENCES:
        return f"later_{name}.push_back({{&{target}, {{{cells}}}}});"
    if member.filling is Filling.VIEWS:
        views = ", ".join(f"kept<{view_type(schema.columns[at])}>(c{at}{index})" for at in member.keys)
        return f"later_{name}.push_back({{{{{views}}}, {{{cells}}}}});"
    owned = ", ".join(kept(schema, at, index) for at in member.keys)
    return f"later_{name}[{key_type(schema, member)}({owned})].push_back({{{cells}}});"


def kept(schema: Schema, at: int, index: str) -> str:
    return f"kept<{cell_type(schema.columns[at])}>(c{at}{index})"


def view_type(column: Column) -> str:
    return cell_type(column).replace("std::string", "std::string_view")


def feeding(member: Member, target: str, cells: list[str]) -> str:
    fields = [""] if len(cells) == 1 else [f".v{at}" for at in range(len(cells))]
    return " ".join(f"{target}{field}.add({cell});" for field, cell in zip(fields, cells, strict=True))


def detour(schema: Schema, member: Member, name: str) -> tuple[str, str]:
    """The statements before and after the loop, for a member whose rows wait in a container."""
    if member.filling is Filling.DIRECT:
        return "", ""
    row = f"std::tuple<{', '.join(cell_type(schema.columns[measure.column]) for measure in member.measures)}>"
    cells = [f"std::get<{at}>(row)" for at in range(len(member.measures))]
    if member.filling is Filling.REFERENCES:
        return (
            f"std::vector<std::pair<decltype(out.{name})::mapped_type*, {row}>> later_{name}; ",
            f" for (const auto& [value, row] : later_{name}) {{ {feeding(member, '(*value)', cells)} }}",
        )
    feed = feeding(member, f"out.{name}[key]", cells)
    if member.filling is Filling.VIEWS:
        key = tuple_of([view_type(schema.columns[at]) for at in member.keys])
        return (
            f"std::vector<std::pair<{key}, {row}>> later_{name}; ",
            f" for (const auto& [key, row] : later_{name}) {{ {feed} }}",
        )
    return (
        f"{member.filling.value}<{key_type(schema, member)}, std::vector<{row}>> later_{name}; ",
        f" for (const auto& [key, group] : later_{name}) for (const auto& row : group) {{ {feed} }}",
    )


def reading(schema: Schema, member: Member, name: str) -> str:
    if member.holder is Holder.CALENDAR:
        return f'printed(all.{name}.by(CalendarUnit::{member.unit}, NamedZone("{ZONE}")))'
    if member.reading is not Reading.OWN:
        return f"{member.reading.value}(all.{name})"
    holder = "Tally" if member.holder is Holder.TALLY else "Top"
    return f"by_own_copy<{holder}<{key_type(schema, member)}, decltype(all.{name})::mapped_type>>(all.{name})"


def loop_columns(stage: Stage) -> list[int]:
    """Those of which the loop, or a Row, gives the cells."""
    return stage.columns[1:] if stage.function is Function.KEY else stage.columns


def inputs(stage: Stage) -> str:
    """The function's parameters: `rows`, after the `labels` that they are joined with, if any."""
    columns = ", ".join(f"t::c{at}" for at in stage.columns)
    if stage.function is Function.ROW:
        return f"Row<{columns}> cells"
    if stage.function is Function.PARTITION:
        lookup = "Lookup<owners::key, owners::mark> labels, " if stage.join else ""
        return f"{lookup}{'Groups' if stage.grouped else 'Rows'}<{columns}> rows"
    labels = "owners::key, owners::mark" if stage.joins_owners else f"t::c{KEY}, t::c{LABEL}"
    return f"{f'Group<{labels}> labels, ' if stage.join else ''}Group<{columns}> rows"


def joining(schema: Schema, stage: Stage) -> tuple[str, str]:
    """The statements that read the first input, and the test that skips a row of the second."""
    if stage.join is None:
        return "", ""
    wanted = 'label && label->starts_with("in")' if stage.joins_owners else "label % 2 == 0"
    counting = "++out.marks[label]; " if stage.counts_marks else ""
    if stage.join == LOOKUP:
        test = f"if (!owner) continue; const auto& [label] = *owner; if (!({wanted})) continue; "
        if stage.function is Function.PARTITION:
            return "", f"const auto* owner = labels.find(c{KEY}); {test}"
        counting = counting and f"if (owner) {{ const auto& [label] = *owner; {counting}}} "
        return f"const auto owner = labels.only(); {counting}", test
    key = kept(schema, KEY, "")
    return (
        f"using Key = {value_type(schema.columns[KEY])}; {stage.join} wanted;"
        f" for (auto [label] : labels) {{ {counting}if ({wanted}) wanted[{key}]; }} ",
        f"if (wanted.find({key}) == {'wanted.end()' if stage.join.startswith('std::') else 'nullptr'}) break; ",
    )


def rises(schema: Schema, stage: Stage) -> str:
    order = value_type(schema.columns[stage.members[0].measures[0].column])
    body = (
        f"std::optional<{order}> last; auto& rises = out.m0[key];"
        " for (auto [value] : group) { rises.add(last && *last < value ? 1 : 0); last = value; }"
    )
    if stage.function is Function.KEY:
        return f"const auto key = rows.key(); auto& group = rows; {body}"
    return f"for (auto [key, group] : rows) {{ {body} }}"


def loop(schema: Schema, stage: Stage) -> str:
    if stage.grouped:
        return rises(schema, stage)
    cells = ", ".join(f"c{at}" for at in loop_columns(stage))
    named = [(member, f"m{at}") for at, member in enumerate(stage.members)]
    if not any(member.by_slices for member in stage.members):
        leave = "return" if stage.function is Function.ROW else "continue"
        skip = f"if (args.skip != 0 && c{SERIAL} % args.skip == 0) {leave}; " if stage.skips else ""
        body = skip + " ".join(adding(schema, *each, "") for each in named)
        if stage.function is Function.ROW:
            return f"auto [{cells}] = cells; {body}"
        key = f"[[maybe_unused]] const auto c{KEY} = rows.key(); " if stage.function is Function.KEY else ""
        first, unjoined = joining(schema, stage)
        rows = "rows.distinct()" if stage.distinct else "rows"
        return f"{key}{first}for (auto [{cells}] : {rows}) {{ {unjoined}{body} }}"
    whole = " ".join(adding(schema, member, name, "") for member, name in named if member.by_slices)
    single = " ".join(adding(schema, member, name, "[i]") for member, name in named if not member.by_slices)
    if single:
        whole += f" for (std::size_t i = 0; i < c{stage.columns[0]}.size(); ++i) {{ {single} }}"
    return f"for (auto [{cells}] : rows.chunks()) {{ {whole} }}"


def ranking(schema: Schema, member: Member, name: str) -> str:
    """The statement that says which keys a top keeps."""
    order, calls = member.order, ""

    def spelled(term: Term) -> str:
        return f"out.{name}.measure(&Partial::{name.upper()}::v{term.measure}).in_window({term.window})"

    if (order.first, order.operator) != (Order().first, ""):
        calls += f".by({spelled(order.first)}{order.operator and f' {order.operator} {spelled(order.second)}'})"
    for term, comparison, value in order.conditions:
        unit = measure_type(schema, member.measures[term.measure]).partition("<")[2][:-1] or "std::int64_t"
        calls += f".having({spelled(term)} {comparison} number<{unit}>({value}))"
    calls += ".lowest_first()" if order.lowest_first else ""
    calls += f".per_group<{order.group_parts}>()" if order.group_parts else ""
    calls += ".skip(args.skip)" if order.pages else ""
    return f"out.{name}{calls}.keep(args.k); "


def functions(schema: Schema, stage: Stage) -> list[str]:
    """The lines that say what the hosts run."""
    named = [(member, f"m{at}") for at, member in enumerate(stage.members)]
    ranked = (Holder.TOP, Holder.LOCAL_TOP, Holder.LATEST)
    keeps = "".join(ranking(schema, member, name) for member, name in named if member.holder in ranked)
    before, after = map("".join, zip(*(detour(schema, *each) for each in named), strict=True))
    name, taken, lines = stage.function.value, "Args" if stage.keeps_inside else "Tuning", []
    if not stage.keeps_inside:
        lines.append(f"static Tuning {name}_args(const Args& args) {{ return {{args.skip, args.until}}; }}")
    if keeps and not stage.keeps_inside:
        lines.append(f"static void rank(const Args& args, Partial& out) {{ {keeps}}}")
    if stage.counts_marks and stage.function is Function.ROW:
        lines += [
            f"using Inputs = std::tuple<Row<owners::mark>, {inputs(stage).removesuffix(' cells')}>;",
            "static void row(const Tuning&, Row<owners::mark> one, Partial& out) { ++out.marks[std::get<0>(one)]; }",
        ]
    return [
        *lines,
        f"static void {name}(const {taken}& args, {inputs(stage)}, Partial& out) {{",
        f"  {keeps if stage.keeps_inside else ''}{before}{loop(schema, stage)}{after}",
        "}",
    ]


def stage_source(schema: Schema, stage: Stage, number: int) -> str:
    names = [f"m{at}" for at in range(len(stage.members))]
    named = list(zip(stage.members, names, strict=True))
    declarations = [declaration(schema, *each) for each in named]
    readings = [reading(schema, *each) for each in named]
    if stage.counts_marks:
        names.append("marks")
        declarations.append("Tally<std::optional<std::string>, Count> marks;")
        readings.append("printed(all.marks)")
    plan, taken = "scan(filter(args)).keys(args.keys)", "const Partial& all"
    if stage.windows:
        cut = f"number<{operand_type(schema.columns[AXIS])}>(args.cut)"
        windows = [f"t::c{AXIS} >= {cut}", f"t::c{AXIS} < {cut}", "Filter{}"][: stage.windows]
        windows = [f"{window} && filter(args, {1 << at})" for at, window in enumerate(windows)]
        plan, taken = f"{plan}.windows({{{', '.join(windows)}}})", "std::span<const Partial> windows"
        each = f"[](const Partial& all) {{ return list({{{', '.join(readings)}}}); }}"
        outcome, result = "Response", f"json(each_of(windows, {each}))"
    elif stage.then is None:
        outcome, result = "Response", f"json(list({{{', '.join(readings)}}}))"
    elif stage.bound:
        column = f"t::c{stage.members[0].measures[0].column}"
        bound = f"all.m0.value() ? {column} >= all.m0.value() : {column}.in({{}})"
        outcome, result = "Plan", f"scan({bound}, filter(args)).keys(args.keys).run<S{stage.then}>(args)"
    else:
        outcome, result = "Plan", f"scan(filter(args)).keys(all.m0.keys()).run<S{stage.then}>(args)"
    lines = [
        "using Args = Asked;",
        "struct Partial {",
        *(f"  {each}" for each in declarations),
        f"  TH_FIELDS({', '.join(names)})",
        "};",
        *(
            ["static constexpr Budget budget{.keys = 16'000'000, .call_bytes = 64 << 20};"]
            if stage.asks_for_room
            else []
        ),
        f"static Plan handle(const Request&, const Args& args) {{ return {plan}; }}",
        *functions(schema, stage),
        f"static {outcome} reduce(const Args& args, {taken}) {{ return {result}; }}",
    ]
    routes = "".join(f'TH_ROUTE("{method} /s{number}", S{number});\n' for method in ("GET", "POST"))
    return f"struct S{number} {{\n" + "".join(f"  {line}\n" for line in lines) + "};\n" + routes


def service_source(schema: Schema, stages: list[Stage]) -> str:
    columns, cases = "", ""
    for at, column in enumerate(schema.columns):
        kind = "PartitionColumn" if at == KEY else "Column"
        columns += f'constexpr {kind}<"{TABLE}.{column.name}", {cell_type(column)}> c{at};\n'
        operand = operand_type(column)
        cases += f"    if (at[i] == {at}) one = condition<{operand}>(t::c{at}, at[i + 1], at[i + 2], operands);\n"
    key, mark = schema.owners().columns
    until = f" && t::c{AXIS} < if_given(args.until)" if schema.columns[AXIS].type is Type.TIME else ""
    return f"""{Path(__file__).with_name("guest.h").read_text()}
namespace t {{
{columns}}}
namespace owners {{
constexpr PartitionColumn<"{OWNERS}.{key.name}", {cell_type(key)}> key;
constexpr Column<"{OWNERS}.{mark.name}", {cell_type(mark)}> mark;
}}
using Asked = Question<{value_type(schema.columns[KEY])}>;

Filter filter(const Asked& args, int window = 0) {{
  Filter all;
  if (window == 0) all = t::c{SERIAL} >= if_given(args.absent){until};
  Operands operands(args);
  const auto at = args.conditions.value_or(std::vector<std::int64_t>());
  for (std::size_t i = 0; i < at.size(); i += 4) {{
    Filter one;
{cases}    if (window == 0 ? at[i + 3] == 0 : (at[i + 3] & window) != 0) all = all && one;
  }}
  return all;
}}

""" + "\n".join(stage_source(schema, stage, number) for number, stage in enumerate(stages))
