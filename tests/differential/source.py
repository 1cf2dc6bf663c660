"""Writes drawn stages as a service in C++. Stage n is served at /sn."""

from __future__ import annotations

from pathlib import Path

from .schema import KEY, SERIAL, TABLE, Column, Schema, Type
from .stages import HISTOGRAM_EDGES, Holder, Kind, Measure, Member, Mode, Stage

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


def measure_type(schema: Schema, measure: Measure) -> str:
    column = schema.columns[measure.column]
    if measure.kind in (Kind.COUNT, Kind.DISTINCT):
        return measure.kind.value
    if measure.kind is Kind.HISTOGRAM:
        return f"Histogram<{', '.join(map(str, HISTOGRAM_EDGES))}>"
    if measure.kind is Kind.RISES or (measure.kind is Kind.SUM and column.type is Type.INT32):
        return "Sum<>"
    return f"{measure.kind.value}<{value_type(column)}>"


def key_type(schema: Schema, member: Member) -> str:
    parts = [cell_type(schema.columns[at]) for at in member.keys]
    return parts[0] if len(parts) == 1 else f"std::tuple<{', '.join(parts)}>"


def declaration(schema: Schema, member: Member, name: str) -> str:
    if member.holder is Holder.LIST:
        return f"List<{key_type(schema, member)}> {name};"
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
    key = f"t::c{KEY}" if member.holder is Holder.LOCAL_TOP else key_type(schema, member)
    return f"{record}{member.holder.value}<{key}, {value}> {name};"


def adding(schema: Schema, member: Member, name: str, index: str) -> str:
    """Statements that add to the member. The cell or slice of column n is `cn`, followed by `index`."""
    target = f"out.{name}"
    if member.holder is Holder.LIST:
        cells = ", ".join(f"kept<{cell_type(schema.columns[at])}>(c{at}{index})" for at in member.keys)
        return f"{target}.push_back({{{cells}}});"
    key = ", ".join(f"c{at}{index}" for at in member.keys)
    if key and member.by_slices:
        return f"{target}.add({key}, c{member.measures[0].column});"
    if key:
        target += f"[{key}]" if len(member.keys) == 1 else f"[std::tuple({key})]"
    fields = [""] if len(member.measures) == 1 else [f".v{at}" for at in range(len(member.measures))]
    return " ".join(
        f"{target}{field}.add(c{measure.column}{index});"
        for field, measure in zip(fields, member.measures, strict=True)
    )


def loop(schema: Schema, stage: Stage) -> str:
    if stage.grouped:
        order = value_type(schema.columns[stage.members[0].measures[0].column])
        return (
            f"for (auto [key, group] : rows) {{ std::optional<{order}> last; auto& rises = out.m0[key];"
            " for (auto [value] : group) { rises.add(last && *last < value ? 1 : 0); last = value; } }"
        )
    cells = ", ".join(f"c{at}" for at in stage.columns)
    named = [(member, f"m{at}") for at, member in enumerate(stage.members)]
    if not any(member.by_slices for member in stage.members):
        skip = f"if (args.skip != 0 && c{SERIAL} % args.skip == 0) continue; " if stage.skips else ""
        return f"for (auto [{cells}] : rows) {{ {skip}{' '.join(adding(schema, *each, '') for each in named)} }}"
    whole = " ".join(adding(schema, member, name, "") for member, name in named if member.by_slices)
    single = " ".join(adding(schema, member, name, "[i]") for member, name in named if not member.by_slices)
    if single:
        whole += f" for (std::size_t i = 0; i < c{stage.columns[0]}.size(); ++i) {{ {single} }}"
    return f"for (auto [{cells}] : rows.chunks()) {{ {whole} }}"


def stage_source(schema: Schema, stage: Stage, number: int) -> str:
    names = [f"m{at}" for at in range(len(stage.members))]
    named = list(zip(stage.members, names, strict=True))
    keeps = "".join(f"out.{name}.keep(args.k); " for m, name in named if m.holder in (Holder.TOP, Holder.LOCAL_TOP))
    rows = f"{'Groups' if stage.grouped else 'Rows'}<{', '.join(f't::c{at}' for at in stage.columns)}>"
    if stage.then is None:
        outcome, result = "Response", f"json(list({{{', '.join(f'printed(all.{name})' for name in names)}}}))"
    else:
        outcome, result = "Plan", f"scan(filter(args)).keys(all.m0.keys()).run<S{stage.then}>(args)"
    lines = [
        "using Args = Asked;",
        "struct Partial {",
        *(f"  {declaration(schema, *each)}" for each in named),
        f"  TH_FIELDS({', '.join(names)})",
        "};",
        *([] if stage.mode is Mode.PLAIN else [f"static constexpr bool {stage.mode.value} = true;"]),
        *(
            ["static constexpr Budget budget{.keys = 16'000'000, .call_bytes = 64 << 20};"]
            if stage.asks_for_room
            else []
        ),
        "static Plan handle(const Request&, const Args& args) { return scan(filter(args)).keys(args.keys); }",
        "static Tuning partition_args(const Args& args) { return {args.k, args.skip}; }",
        f"static void partition(const Tuning& args, {rows} rows, Partial& out) {{",
        f"  {keeps}{loop(schema, stage)}",
        "}",
        f"static {outcome} reduce(const Args& args, const Partial& all) {{ return {result}; }}",
    ]
    routes = "".join(f'TH_ROUTE("{method} /s{number}", S{number});\n' for method in ("GET", "POST"))
    return f"struct S{number} {{\n" + "".join(f"  {line}\n" for line in lines) + "};\n" + routes


def service_source(schema: Schema, stages: list[Stage]) -> str:
    columns, cases = "", ""
    for at, column in enumerate(schema.columns):
        kind = "PartitionColumn" if at == KEY else "Column"
        columns += f'constexpr {kind}<"{TABLE}.{column.name}", {cell_type(column)}> c{at};\n'
        operand = "std::int64_t" if column.type is Type.INT32 else value_type(column)
        cases += (
            f"    if (at[i] == {at}) all = all && condition<{operand}>(t::c{at}, at[i + 1], at[i + 2], operands);\n"
        )
    return f"""{Path(__file__).with_name("guest.h").read_text()}
namespace t {{
{columns}}}
using Asked = Question<{value_type(schema.columns[KEY])}>;

Filter filter(const Asked& args) {{
  Filter all;
  Operands operands(args);
  const auto at = args.conditions.value_or(std::vector<std::int64_t>());
  for (std::size_t i = 0; i < at.size(); i += 3) {{
{cases}  }}
  return all;
}}

""" + "\n".join(stage_source(schema, stage, number) for number, stage in enumerate(stages))
